/** Sets of unsigned integers of up to 48 bits that a kernel can read. */

// A hostile server chooses the keys. If it could make them collide, a ranking's time would reveal behaviour.
export const HASH_MULTIPLIER = 0.25 + Math.random() / 2;

/** Open addressing with linear probing. It has a power of 2 of slots, and its owner keeps some empty. */
export class HashSlots {
  keys: Float64Array; // Each plus 1, so an empty slot has 0.

  constructor(slotCount: number) {
    this.keys = new Float64Array(slotCount);
  }

  /** Return the slot that has `key`, or else the empty one for it. */
  findSlot(key: number): number {
    const { keys } = this;
    const mask = keys.length - 1;
    const folded = (key >>> 0) + (key / 4294967296) * HASH_MULTIPLIER;
    let slot = (folded * HASH_MULTIPLIER * keys.length) & mask; // The product's fraction. `Math.imul` is slow in Hermes.
    while (keys[slot] !== 0 && keys[slot] !== key + 1) slot = (slot + 1) & mask;
    return slot;
  }

  insertKey(key: number): number {
    const slot = this.findSlot(key);
    this.keys[slot] = key + 1;
    return slot;
  }

  hasKey(key: number): boolean {
    return this.keys[this.findSlot(key)] !== 0;
  }
}

export function createHashSlots(keys: number[]): HashSlots {
  const slots = new HashSlots(2 << (32 - Math.clz32(keys.length)));
  compiled: for (let index = 0; index < keys.length; index++) slots.insertKey(keys[index]);
  return slots;
}

const MIN_SLOT_COUNT = 16;

/** Beyond `maxSize` keys, it forgets the oldest. */
export class HashSet extends HashSlots {
  readonly values = new Set<number>(); // In the order of insertion. Only this class changes it.

  constructor(private readonly maxSize = Infinity) {
    super(MIN_SLOT_COUNT);
  }

  add(key: number): void {
    const { values } = this;
    if (values.add(key).size > this.maxSize) this.delete(values.keys().next().value!);
    this.insertKey(key);
    if (2 * values.size <= this.keys.length) return;
    const previous = this.keys;
    this.keys = new Float64Array(4 * previous.length);
    compiled: for (let slot = 0; slot < previous.length; slot++)
      if (previous[slot] !== 0) this.insertKey(previous[slot] - 1);
  }

  /** Return whether the set had `key`. The keys after it are inserted again, so that no probe ends early. */
  delete(key: number): boolean {
    const { keys } = this;
    let slot = this.findSlot(key);
    keys[slot] = 0;
    for (let next; (next = keys[(slot = (slot + 1) & (keys.length - 1))]) !== 0; this.insertKey(next - 1))
      keys[slot] = 0;
    return this.values.delete(key);
  }

  clear(): void {
    this.values.clear();
    this.keys = new Float64Array(MIN_SLOT_COUNT);
  }
}
