import { expect, test } from "vitest";
import { ImagePlanner } from "../src/device/images.js";
import { type DeviceOptions, resolveSettings } from "../src/device/options.js";
import { PreviewCache } from "../src/device/previews.js";
import { MemoryStorage } from "../src/device/storage.js";
import { computeDigest, formatHex, hashText } from "../src/protocol/framing.js";

const IMAGE_URL = "/a.jpg";
const pack = new Uint8Array(Uint32Array.of(1, hashText(IMAGE_URL), 4, 0xabcdef).buffer); // One image.
const name = `${formatHex(computeDigest(pack, 8))}.pack`;

test("a preview pack whose digest differs from its name is refused", async () => {
  const images = new ImagePlanner(resolveSettings({} as DeviceOptions).imagePolicy);
  const addPack = (content: Uint8Array) =>
    images.addPreviewFile({ url: `/${name}`, name, maxBytes: pack.length }, "metered", async () => content);
  await expect(addPack(pack.slice().fill(0, 12))).rejects.toThrow("digest");
  expect(images.previews.getPreview(IMAGE_URL)).toBe("");
  expect(await addPack(pack)).toMatchObject({ [name]: pack });
});

test.each([true, false])(
  "a corrupt stored pack is deleted, with a stored checksum: %s",
  async (hasChecksum) => {
    const storage = new MemoryStorage({ [name]: pack });
    const loadPreview = async () => {
      const cache = new PreviewCache(storage, 1000);
      await cache.dropCorruptPacks(
        await cache.load(),
        () => false,
        () => {},
      );
      return cache.getPreview(IMAGE_URL);
    };
    if (hasChecksum) {
      expect(await loadPreview()).not.toBe("");
      expect(Object.keys(storage.records)).toHaveLength(2);
    }
    storage.records[name] = pack.slice().fill(0, 12);
    expect(await loadPreview()).toBe("");
    expect(Object.values(storage.records).some((record) => record.length)).toBe(false);
  },
);
