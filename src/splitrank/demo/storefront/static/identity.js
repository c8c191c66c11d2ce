// The visitor's token and gateways. All tabs share them, and reload when they are replaced.

const STORAGE_KEY = "identity";
const TIMEOUT_MS = 10_000;

const readIdentity = () => JSON.parse(localStorage.getItem(STORAGE_KEY));
const writeIdentity = (identity) => localStorage.setItem(STORAGE_KEY, JSON.stringify(identity));

async function requestIdentity(isOnline) {
  if (!isOnline) throw new Error("The first visit needs the network. Leave the tunnel and reload.");
  return (await fetch("identity", { method: "POST", signal: AbortSignal.timeout(TIMEOUT_MS) })).json();
}

/** Only the first visit waits for the shop's server. */
export async function loadIdentity(isOnline) {
  const [stored, issuing] = [readIdentity(), requestIdentity(isOnline)];
  if (stored) {
    // Other gateways mean a new demo cluster, which would refuse the stored token.
    issuing
      .then(({ gateways }) => gateways[0].url === stored.gateways[0].url || replaceIdentity(isOnline))
      .catch(() => {});
    return stored;
  }
  const issued = await issuing;
  if (!readIdentity()) writeIdentity(issued); // Another tab may have been faster.
  return readIdentity();
}

/** Become a new device. It erases nothing until the server has issued the new token. */
export async function replaceIdentity(isOnline) {
  const identity = await requestIdentity(isOnline);
  for (const name of await caches.keys()) if (name.startsWith("splitrank")) await caches.delete(name);
  for (const { name } of await indexedDB.databases())
    if (name.startsWith("splitrank")) indexedDB.deleteDatabase(name);
  localStorage.removeItem("consent");
  writeIdentity(identity);
  location.reload();
}

addEventListener("storage", ({ key, oldValue }) => key === STORAGE_KEY && oldValue && location.reload());
