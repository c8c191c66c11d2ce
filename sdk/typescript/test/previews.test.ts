import { expect, test } from "vitest";
import { ImagePlanner } from "../src/device/images.js";
import { type DeviceOptions, resolveSettings } from "../src/device/options.js";
import { computeDigest, formatHex } from "../src/protocol/framing.js";

test("a preview pack whose digest differs from its name is refused", async () => {
  const images = new ImagePlanner(resolveSettings({} as DeviceOptions).imagePolicy);
  const pack = new Uint8Array(Uint32Array.of(1, 7, 4, 0xabcdef).buffer); // One image, with the key 7.
  const name = `${formatHex(computeDigest(pack, 8))}.pack`;
  const addPack = (content: Uint8Array) =>
    images.addPreviewFile({ url: `/${name}`, name, maxBytes: pack.length }, "metered", async () => content);
  await expect(addPack(pack.slice().fill(0, 12))).rejects.toThrow("digest");
  expect(images.previews.getPreview(7)).toBe("");
  expect(await addPack(pack)).toEqual({ [name]: pack });
});
