/** The native hosts' script, with a function that evaluates the conformance vectors. */

import { functions } from "../native/main.js";
import { evaluators } from "./evaluators.js";
import { vectors } from "./support.js";

functions.evaluateVectors = (section: string) =>
  vectors[section].map(({ input }) => evaluators[section](input));
