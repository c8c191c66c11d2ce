/** Records and photos in SQLite, whose work runs off the JavaScript thread. */

import type { DeviceStorage, Photo, PhotoStore, Records } from "@splitrank/device";
import { File, Paths } from "expo-file-system";
import { type SQLiteDatabase, deleteDatabaseAsync, openDatabaseAsync } from "expo-sqlite";

const FORMAT_VERSION = 1;
const MARKER = { installed: Uint8Array.of(1) };
const CORRUPTION_PATTERN = /malformed|not a database/;
const DELETION_PATTERN = /readonly database/; // SQLITE_READONLY_DBMOVED: the file of an open connection is gone.

/** One file with one table. It is opened at its first use, and tasks take turns on its connection. */
class Database {
  private connection?: SQLiteDatabase;
  private isReplaced = false; // Until `restoreContent` has succeeded.
  private lastTask: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly directory: string,
    private readonly name: string,
    private readonly tableDefinition: string,
  ) {}

  private get fileName(): string {
    return `splitrank-${this.name}-${FORMAT_VERSION}.db`;
  }

  /** Called before a corrupt or deleted file is replaced. */
  protected prepareDeletion?(): Promise<void>;

  /** Fill the empty file that has replaced a corrupt or deleted one. */
  protected restoreContent?(connection: SQLiteDatabase): Promise<void>;

  protected runTask<T>(task: (connection: SQLiteDatabase) => Promise<T>): Promise<T> {
    const attemptTask = async () => {
      const connection = this.connection ?? (await this.openConnection());
      if (this.isReplaced) await this.restoreContent?.(connection);
      this.isReplaced = false;
      return task(connection);
    };
    const result = this.lastTask.then(attemptTask).catch(async (error) => {
      const isCorrupt = CORRUPTION_PATTERN.test(String(error));
      if (!isCorrupt && !DELETION_PATTERN.test(String(error))) throw error;
      await this.prepareDeletion?.();
      await this.connection?.closeAsync();
      this.connection = undefined;
      if (isCorrupt) await deleteDatabaseAsync(this.fileName, this.directory);
      this.isReplaced = true;
      return attemptTask();
    });
    this.lastTask = result.catch(() => {});
    return result;
  }

  private async openConnection(): Promise<SQLiteDatabase> {
    const connection = await openDatabaseAsync(this.fileName, {}, this.directory);
    // secure_delete overwrites freed pages, so that a reset leaves no behaviour in the file.
    await connection
      .execAsync(
        `PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON;
       CREATE TABLE IF NOT EXISTS ${this.tableDefinition}`,
      )
      .catch(async (error) => {
        await connection.closeAsync();
        throw error;
      });
    return (this.connection = connection);
  }
}

/** Unlike `withTransactionAsync`, it reports the original error if SQLite has already rolled back, as on a full disk. */
async function writeRecords(connection: SQLiteDatabase, changes: Records): Promise<void> {
  try {
    await connection.execAsync("BEGIN");
    for (const [key, value] of Object.entries(changes))
      if (value.length > 0) await connection.runAsync("REPLACE INTO records VALUES (?, ?)", key, value);
      else await connection.runAsync("DELETE FROM records WHERE key = ?", key);
    await connection.execAsync("COMMIT");
  } catch (error) {
    await connection.execAsync("ROLLBACK").catch(() => {});
    throw error;
  }
}

class RecordDatabase extends Database implements DeviceStorage {
  getRecords?: () => Records;

  constructor(directory: string, name: string) {
    super(directory, name, "records (key TEXT PRIMARY KEY, value BLOB NOT NULL)");
  }

  async load(): Promise<Records> {
    const rows = await this.runTask((connection) =>
      connection.getAllAsync<{ key: string; value: Uint8Array }>("SELECT key, value FROM records"),
    );
    return Object.fromEntries(rows.map(({ key, value }) => [key, value]));
  }

  commit(changes: Records): Promise<void> {
    return this.runTask((connection) => writeRecords(connection, changes));
  }

  protected override restoreContent(connection: SQLiteDatabase): Promise<void> {
    return writeRecords(connection, this.getRecords?.() ?? {});
  }
}

/** An empty file needs no free block. Unlike the cache directory, the operating system does not empty this one. */
const getMarkerFile = (historyId: number) => new File(Paths.document, `splitrank-logout-${historyId}`);

/**
 * Storage without any record is a new installation, with a full privacy budget. A marker in a second file therefore
 * outlives a records file that is replaced, truncated or deleted, and the missing budget counts as spent.
 */
export class SqliteStorage extends RecordDatabase {
  private readonly previews: RecordDatabase;
  private readonly installation: RecordDatabase;
  private hasMarker = false;

  constructor(directory: string) {
    super(directory, "records");
    this.previews = new RecordDatabase(directory, "previews");
    this.installation = new RecordDatabase(directory, "installation");
  }

  getPreviewStorage(): DeviceStorage {
    return this.previews;
  }

  setLogoutMarker(historyId: number, isSet: boolean): void {
    try {
      const file = getMarkerFile(historyId);
      if (isSet && !file.exists) file.create();
      else if (!isSet && file.exists) file.delete();
    } catch {} // The logout's commit reports a failure of the disk.
  }

  hasLogoutMarker(historyId: number): boolean {
    return getMarkerFile(historyId).exists;
  }

  override async load(): Promise<Records> {
    const records = await super.load();
    return Object.keys(records).length > 0 ? records : this.installation.load();
  }

  override async commit(changes: Records): Promise<void> {
    await super.commit(changes);
    if (!this.hasMarker) await this.saveMarker();
  }

  protected override prepareDeletion(): Promise<void> {
    return this.saveMarker();
  }

  protected override async restoreContent(connection: SQLiteDatabase): Promise<void> {
    await writeRecords(connection, MARKER); // The second file may lack it after a full disk.
    await super.restoreContent(connection);
  }

  /** After a failure, the next commit tries again. */
  private async saveMarker(): Promise<void> {
    await this.installation.commit(MARKER).then(
      () => (this.hasMarker = true),
      () => {},
    );
  }
}

/** All photos are in one file, so an operating system that frees space cannot evict them by use. */
export class SqlitePhotoStore extends Database implements PhotoStore {
  constructor(directory: string) {
    super(
      directory,
      "photos",
      "photos (url TEXT PRIMARY KEY, mediaType TEXT NOT NULL, content BLOB NOT NULL)",
    );
  }

  async listByteCounts(): Promise<Map<string, number>> {
    const rows = await this.runTask((connection) =>
      connection.getAllAsync<{ url: string; size: number }>(
        "SELECT url, length(content) AS size FROM photos",
      ),
    );
    return new Map(rows.map(({ url, size }) => [url, size]));
  }

  async readPhoto(url: string): Promise<Photo | undefined> {
    const query = "SELECT mediaType, content FROM photos WHERE url = ?";
    return (await this.runTask((connection) => connection.getFirstAsync<Photo>(query, url))) ?? undefined;
  }

  async writePhoto(url: string, { mediaType, content }: Photo): Promise<void> {
    await this.runTask((connection) =>
      connection.runAsync("REPLACE INTO photos VALUES (?, ?, ?)", url, mediaType, content),
    );
  }

  async deletePhoto(url: string): Promise<void> {
    await this.runTask((connection) => connection.runAsync("DELETE FROM photos WHERE url = ?", url));
  }
}
