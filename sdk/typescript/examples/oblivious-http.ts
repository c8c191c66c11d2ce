/**
 * Loading photos on display through Oblivious HTTP (RFC 9458). The relay sees who asks, and the gateway sees for
 * which photo, so different companies must run them. docs/app/privacy.md says what this gives up.
 * To use it, copy this file, run `npm install hpke ohttp-ts`, and import `Device` from the SDK's package.
 */

import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256, KEM_DHKEM_P256_HKDF_SHA256 } from "hpke";
import { KeyConfig, OHTTPClient, OHTTPServer } from "ohttp-ts";
import type { Device } from "../src/index.js";

const SUITE = new CipherSuite(KEM_DHKEM_P256_HKDF_SHA256, KDF_HKDF_SHA256, AEAD_AES_128_GCM);
// With the library's default padding, the sizes of a dozen photos often identify their category.
const RESPONSE_PADDING_BYTES = 16_384;
const REQUEST_PADDING_BYTES = 2_560; // More than the longest image URL.
const TIMEOUT_MS = 5_000;

/**
 * The shop's side. Build `publicKey` into the app, because a key for each device would identify it. The key follows
 * from `secretSeed`: 32 random bytes that every gateway process reads from your secret store.
 */
export async function createImageGateway(imageOrigin: string, secretSeed: Uint8Array) {
  const keyConfig = await KeyConfig.derive(SUITE, secretSeed, 1);
  const server = new OHTTPServer([keyConfig], { padding: RESPONSE_PADDING_BYTES });
  async function handleRequest(encapsulated: Request): Promise<Response> {
    const { request, context } = await server.decapsulateRequest(encapsulated);
    const isAllowed = new URL(request.url).origin === imageOrigin;
    const { status, body } = isAllowed
      ? await fetch(request.url, { redirect: "manual" })
      : new Response(null, { status: 403 });
    return context.encapsulateResponse(new Response(body, { status }));
  }
  return { publicKey: KeyConfig.serialize(keyConfig), handleRequest };
}

/** The app's side, for a device with `hasAnonymousPath`. After a failure it never asks the image host directly. */
export function createPhotoLoader(device: Device, relayUrl: string, publicKey: Uint8Array) {
  const client = new OHTTPClient(SUITE, KeyConfig.parse(publicKey), { padding: REQUEST_PADDING_BYTES });
  return async function loadPhoto(url: string): Promise<Blob | undefined> {
    try {
      const { init, context } = await client.encapsulateRequest(new Request(url));
      const signal = AbortSignal.timeout(TIMEOUT_MS);
      const encapsulated = await fetch(relayUrl, { ...init, credentials: "omit", signal });
      const response = await context.decapsulateResponse(encapsulated);
      return response.ok ? await response.blob() : undefined;
    } catch {
      device.recordAnonymousPathFailure();
      return undefined;
    }
  };
}
