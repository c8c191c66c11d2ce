import { evaluators } from "./evaluators.js";
import { vectors } from "./support.js";

const results = Object.entries(vectors).map(([section, cases]) =>
  cases.map(({ input }) => evaluators[section](input)),
);
console.log(JSON.stringify(results));
