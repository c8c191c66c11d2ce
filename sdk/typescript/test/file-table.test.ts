import { expect, test } from "vitest";
import { FileTable } from "../native/file-table.js";
import { type HostValue, deliverMessage } from "../native/host.js";
import { createRandom } from "./random-library.js";
import { listSeeds } from "./seeds.js";

/** A directory on a disk that can fail at any step. A change is durable only after a later `writeFiles` has ended. */
class FaultyDirectory {
  files = new Map<string, ArrayBuffer>();
  private durableFiles = new Map<string, ArrayBuffer>();
  remainingStepCount = Infinity;
  hasPower = true;

  constructor(private readonly draw: (end: number) => number) {
    Object.assign(globalThis, { callHost: this.callHost });
  }

  /** Each name keeps its durable or its latest content, independently. */
  restart(): void {
    for (const name of new Set([...this.files.keys(), ...this.durableFiles.keys()])) {
      const content = (this.draw(2) ? this.files : this.durableFiles).get(name);
      if (content) this.durableFiles.set(name, content);
      else this.durableFiles.delete(name);
    }
    [this.files, this.hasPower] = [new Map(this.durableFiles), true];
  }

  private takeStep(): void {
    if (this.remainingStepCount-- === 0 || (this.remainingStepCount < 0 && !this.hasPower))
      throw new Error("EIO");
  }

  private runOperation(operation: string, values: any[]): HostValue[] {
    this.takeStep();
    if (operation === "listFiles") return [...this.files.keys()];
    if (operation === "readFiles") return values.map((name) => this.files.get(name)?.slice(0));
    if (operation === "deleteFiles") return (values.forEach((name) => this.files.delete(name)), []);
    for (let index = 0; index < values.length; index += 2) {
      this.files.set(values[index], values[index + 1].slice(0));
      this.takeStep();
    }
    this.durableFiles = new Map(this.files);
    return [];
  }

  private readonly callHost = (operation: string, first: any, _: string, ...values: HostValue[]) => {
    if (operation === "encodeText") return new TextEncoder().encode(first).buffer;
    if (operation === "decodeText") return new TextDecoder().decode(first);
    try {
      deliverMessage(first, "done", this.runOperation(operation, values));
    } catch (error) {
      deliverMessage(first, "error", [String(error)]);
    }
  };
}

const summarize = (values: Iterable<[string, Uint8Array]>) =>
  Array.from(values, ([key, value]) => (value.length ? `${key} ${value.length} ${value[0]}` : []))
    .flat()
    .sort();

test.each(listSeeds(30, 1))(
  "a commit is whole or absent after errors and power losses, seed %i",
  async (seed) => {
    const draw = createRandom(seed);
    const directory = new FaultyDirectory(draw);
    let [table, committed] = [new FileTable("records"), new Map<string, Uint8Array>()];
    let candidates = [committed]; // A commit that was rejected after its rename may last.
    for (let index = 1; index < 120; index++) {
      const changes = Array.from({ length: 1 + draw(3) }, (): [string, Uint8Array] => [
        `ké${draw(5)}`,
        new Uint8Array([0, 1, 4096, 4097, 9000][draw(5)]).fill(index),
      ]);
      const next = new Map([...committed, ...changes]);
      [directory.remainingStepCount, directory.hasPower] = [draw(2) ? Infinity : draw(8), draw(3) > 0];
      await table.commit(changes).then(
        () => (candidates = [(committed = next)]),
        () => candidates.push(next),
      );
      directory.remainingStepCount = Infinity;
      if (directory.hasPower) {
        expect(summarize(await table.readValues())).toEqual(summarize(committed));
        continue;
      }
      directory.restart();
      committed = new Map(await (table = new FileTable("records")).readValues());
      expect(candidates.map(summarize)).toContainEqual(summarize(committed));
      candidates = [committed];
    }
    await table.commit([]);
    const largeValues = [...committed.values()].filter(({ length }) => length > 4096);
    expect(directory.files.size).toBe(1 + largeValues.length);
  },
);
