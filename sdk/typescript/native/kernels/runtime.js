// It precedes the script. The host defines `callKernel`. Tests clear `usesKernels` to compare with the interpreter.
var usesKernels = true;
const KERNEL_NUMBERS = new Float64Array(256); // Each array's element type, and then the numbers.
const EMPTY_KERNEL_ARRAY = new Float64Array(1).subarray(1); // Its buffer has an address.

// The values are those of ElementType in runtime.c.
[Int8Array, Uint8Array, Uint16Array, Int32Array, Uint32Array, Float32Array, Float64Array].forEach(
  ({ prototype }, index) => Object.defineProperty(prototype, "elementType", { value: index + 1 }),
);

/** Return a typed array in place of the operand `array`, which is a plain array or undefined. */
function copyKernelArray(index, array, isAssigned) {
  if (array && isAssigned) throw new TypeError("a kernel can assign only to the elements of a typed array");
  const copy = array?.length ? new Float64Array(array.length) : EMPTY_KERNEL_ARRAY;
  if (array) copy.set(array);
  KERNEL_NUMBERS[index] = copy.elementType;
  return copy;
}
