// The consent and tunnel switches. `localStorage`, which all tabs share, is their only state.

const SWITCH_IDS = ["tunnel", "consent"];
// Set from a grant until a device has erased what precedes it, because no device may have seen the withdrawal.
const NEW_GRANT_KEY = "isNewGrant";

export const isSwitchOn = (id) => localStorage.getItem(id) === "true";

/** Return the `hasConsent` option of `Device.open`. It can be outdated once the device is open. */
export const hasContinuousConsent = () => isSwitchOn("consent") && !isSwitchOn(NEW_GRANT_KEY);

function showSwitches() {
  for (const id of SWITCH_IDS) document.getElementById(id).checked = isSwitchOn(id);
}

/** Switching off removes the key, which succeeds even in a full storage. */
function storeSwitch({ id, checked }) {
  try {
    if (!checked) return localStorage.removeItem(id);
    if (id === "consent") localStorage.setItem(NEW_GRANT_KEY, true);
    localStorage.setItem(id, true);
  } finally {
    showSwitches();
  }
}

/** Apply the stored consent to `device` now, and whenever it may have changed. */
export function followConsent(device) {
  const applyConsent = () => {
    if (!hasContinuousConsent())
      device.setConsent(false).then(() => localStorage.removeItem(NEW_GRANT_KEY), console.warn);
    if (isSwitchOn("consent")) void device.setConsent(true);
  };
  document.getElementById("consent").addEventListener("change", applyConsent);
  addEventListener("storage", ({ key }) => (key === "consent" || key === null) && applyConsent());
  addEventListener("pageshow", ({ persisted }) => persisted && applyConsent());
  // Another tab may have opened its device with an outdated grant.
  device.subscribe(({ hasConsent }) => hasConsent && !isSwitchOn("consent") && applyConsent());
  applyConsent();
}

for (const id of SWITCH_IDS) document.getElementById(id).onchange = ({ target }) => storeSwitch(target);
// A page from the back/forward cache may get its `storage` events late or never.
for (const type of ["storage", "pageshow"]) addEventListener(type, showSwitches);
showSwitches();
