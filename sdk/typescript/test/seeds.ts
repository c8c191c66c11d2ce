/** Seeds of the seeded tests. `SPLITRANK_SEED_COUNT=500` makes each of them run at least 500. */

export const listSeeds = (defaultCount: number, firstSeed = 0) =>
  Array.from(
    { length: Math.max(defaultCount, Number(process.env.SPLITRANK_SEED_COUNT ?? 0)) },
    (_, index) => firstSeed + index,
  );
