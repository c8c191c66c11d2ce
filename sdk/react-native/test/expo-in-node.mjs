// Replaces Expo and React Native in Node. SQLite is real, and so are the Kotlin sockets if BRIDGE_JAR is set.
import { spawn } from "node:child_process";
import { EventEmitter } from "node:events";
import { existsSync, rmSync, writeFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { createNodePlatform } from "@splitrank/device";
import sqlite from "node-sqlite3-wasm";

const { BRIDGE_JAR, PHONE_DIRECTORY } = process.env;
const emitter = new EventEmitter();
const addListener = (name, listener) => (
  emitter.on(name, listener),
  { remove: () => emitter.off(name, listener) }
);

export const jvm = BRIDGE_JAR && spawn("java", ["-jar", BRIDGE_JAR], { stdio: ["pipe", "pipe", "inherit"] });
const callJvm = (...fields) => jvm.stdin.write(`${fields.join("\t")}\n`);

export function requireOptionalNativeModule() {
  if (!jvm) return null;
  createInterface(jvm.stdout).on("line", (line) => {
    const [socketId, datagram, error] = line.split("\t");
    emitter.emit("onSocketEvent", {
      socketId: +socketId,
      datagram: datagram && new Uint8Array(Buffer.from(datagram, "base64")),
      error,
    });
  });
  const { encrypt, decrypt } = createNodePlatform(); // The pipe to the JVM is asynchronous.
  return {
    encrypt,
    decrypt: (...values) => decrypt(...values) ?? null,
    addListener,
    getNoBackupDirectory: () => `${PHONE_DIRECTORY}/no-backup`,
    isNetworkMetered: () => false,
    sleep,
    getUptime: process.uptime,
    openSocket: (socketId, host, port) => callJvm("open", socketId, host, port),
    sendDatagram: (socketId, datagram) => callJvm("send", socketId, Buffer.from(datagram).toString("base64")),
    closeSocket: (socketId) => callJvm("close", socketId),
  };
}

export const AppState = { currentState: "active", addEventListener: addListener };
// As on Android, no timer fires in the background. Without the native module, the phone is an iPhone in Expo Go.
const setTimer = setTimeout;
const runInForeground = (callback) =>
  AppState.currentState === "background" ? emitter.once("change", callback) : callback();
if (jvm)
  globalThis.setTimeout = (callback, delayMs, ...values) =>
    setTimer(runInForeground, delayMs, () => callback(...values));
export const setAppState = (state) => emitter.emit("change", (AppState.currentState = state));
export const Paths = { cache: { uri: `${PHONE_DIRECTORY}/cache` }, document: PHONE_DIRECTORY };
export class File {
  constructor(directory, name) {
    this.path = `${directory}/${name}`;
  }
  get exists() {
    return existsSync(this.path);
  }
  create = () => writeFileSync(this.path, "", { flag: "wx" });
  delete = () => rmSync(this.path);
}
export const getRandomValues = (array) => crypto.getRandomValues(array);
export const NetworkStateType = { WIFI: "WIFI" };
export const getNetworkStateAsync = async () => ({ type: "WIFI", isConnected: true });
export const getIpAddressAsync = async () => "127.0.0.1";
export const addNetworkStateListener = (listener) => addListener("network", listener);
export const deleteDatabaseAsync = (name, directory) => rm(`${directory}/${name}`);

export async function openDatabaseAsync(name, _, directory) {
  const database = new sqlite.Database(`${directory}/${name}`);
  return {
    closeAsync: async () => database.close(),
    execAsync: async (source) => database.exec(source),
    async runAsync(source, ...values) {
      // The WebAssembly build lacks this check of native SQLite.
      if (!existsSync(`${directory}/${name}`)) throw new Error("attempt to write a readonly database");
      return database.run(source, values);
    },
    getAllAsync: async (source, ...values) => database.all(source, values),
    getFirstAsync: async (source, ...values) => database.get(source, values),
    async withTransactionAsync(task) {
      database.exec("BEGIN");
      await task();
      database.exec("COMMIT");
    },
  };
}
