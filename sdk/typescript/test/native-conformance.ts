/** The native hosts' script, with a function that evaluates the conformance vectors. */

import { functions } from "../native/main.js";
import { evaluators } from "./evaluators.js";
import { playSessions } from "./random-session.js";
import { vectors } from "./support.js";

declare let usesKernels: boolean;

/** A seed in place of a section yields the results of random sessions without and with the kernels. */
functions.evaluateVectors = (section: string) =>
  section in vectors
    ? vectors[section].map(({ input }) => evaluators[section](input))
    : [false, true].map((value) => ((usesKernels = value), playSessions(Number(section))));
