/** The SDK's records and photos in a host's files. */

import type { Photo, PhotoStore } from "../src/device/photos.js";
import type { DeviceStorage, Records } from "../src/device/storage.js";
import { decodeLatin1, encodeText, hashText, joinBytes } from "../src/protocol/framing.js";
import { FileTable } from "./file-table.js";

const INSTALLATION_MARKER = "installed";
const PHOTO_SHARD_COUNT = 16; // Each photo rewrites the manifest of its shard.

class RecordFiles implements DeviceStorage {
  private readonly table: FileTable;

  constructor(directory: string) {
    this.table = new FileTable(directory);
  }

  async load(): Promise<Records> {
    return Object.fromEntries(await this.table.readValues());
  }

  commit(changes: Records): Promise<void> {
    return this.table.commit(Object.entries(changes));
  }
}

/** A marker is an empty file, which needs no free block. */
const hasMarker = (name: string) => Boolean(callHost("hasMarker", name));
const setMarker = (name: string, isSet: boolean) => void callHost("setMarker", name, Number(isSet));

/**
 * Storage without any record is a new installation, with a full privacy budget. A marker therefore outlives corrupt or
 * deleted records, and the missing budget counts as spent.
 */
export class FileStorage extends RecordFiles {
  private readonly previews = new RecordFiles("previews");

  constructor() {
    super("records");
  }

  getPreviewStorage(): DeviceStorage {
    return this.previews;
  }

  setLogoutMarker(historyId: number, isSet: boolean): void {
    setMarker(`logout-${historyId}`, isSet);
  }

  hasLogoutMarker(historyId: number): boolean {
    return hasMarker(`logout-${historyId}`);
  }

  override async load(): Promise<Records> {
    const records = await super.load();
    const isLost = Object.keys(records).length === 0 && hasMarker(INSTALLATION_MARKER);
    return isLost ? { [INSTALLATION_MARKER]: Uint8Array.of(1) } : records;
  }

  override async commit(changes: Records): Promise<void> {
    await super.commit(changes);
    setMarker(INSTALLATION_MARKER, true);
  }
}

/** A value is the media type, a zero byte and the content. */
export class FilePhotoStore implements PhotoStore {
  private readonly tables = Array.from(
    { length: PHOTO_SHARD_COUNT },
    (_, index) => new FileTable(`photos-${index}`),
  );

  async listByteCounts(): Promise<Map<string, number>> {
    return new Map((await Promise.all(this.tables.map((table) => table.listByteCounts()))).flat());
  }

  async readPhoto(url: string): Promise<Photo | undefined> {
    const value = (await this.getTable(url).readValues([url]))[0]?.[1];
    const end = value?.indexOf(0);
    return value && { mediaType: decodeLatin1(value.subarray(0, end)), content: value.subarray(end + 1) };
  }

  writePhoto(url: string, { mediaType, content }: Photo): Promise<void> {
    return this.getTable(url).commit([[url, joinBytes([encodeText(`${mediaType}\0`), content])]]);
  }

  deletePhoto(url: string): Promise<void> {
    return this.getTable(url).commit([[url, new Uint8Array()]]);
  }

  private getTable(url: string): FileTable {
    return this.tables[hashText(url) % PHOTO_SHARD_COUNT];
  }
}
