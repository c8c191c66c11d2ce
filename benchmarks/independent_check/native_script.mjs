// The native hosts' script, with the commands that read what their public interfaces omit, such as cursors and receipts.
import { app, functions } from "../../sdk/typescript/native/main.ts";
import { recordEvent, runCommand } from "./typescript_commands.mjs";

const [{ open }, fetchResponse] = [functions, fetch];
functions.open = (...values) => open(...values).then(() => void app.device.subscribe((event) => recordEvent(app.device, event)));
functions.runCommand = (line) => runCommand(app.device, line);

// A host also downloads photos, whose URLs name no server of this check. Those requests never start.
globalThis.fetch = (url, options) =>
  /^https?:\/\/(127\.0\.0\.1|localhost):/.test(url) ? fetchResponse(url, options) : new Promise(() => {});
