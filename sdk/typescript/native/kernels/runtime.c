// JavaScript's semantics for the generated kernels. Every access to an array is checked against its length.
#include <math.h>
#include <stdint.h>

#include "kernels.h"

// A fused multiply-add would round differently from the interpreter.
#ifdef __clang__
#pragma STDC FP_CONTRACT OFF
#else
#pragma GCC optimize("fp-contract=off")
#endif
#pragma GCC diagnostic ignored "-Wunused-label"
#pragma GCC diagnostic ignored "-Wunused-variable"

typedef enum { INT8 = 1, UINT8, UINT16, INT32, UINT32, FLOAT32, FLOAT64 } ElementType;
static const size_t element_sizes[] = {0, 1, 1, 2, 4, 4, 4, 8};

typedef struct {
  void *elements;
  double length;
  ElementType type;
} Array;

typedef struct {
  void (*function)(double *numbers, const Array *arrays);
  size_t number_count, array_count;
} Kernel;

static inline int is_true(double value) { return value < 0 || value > 0; }
static inline double round_to_float(double value) { return (float)value; }
static inline double get_minimum(double first, double second) { return first < second || isnan(first) ? first : second; }
static inline double get_maximum(double first, double second) { return first > second || isnan(first) ? first : second; }

static inline int32_t to_int32(double value) {
  if (__builtin_expect(!(fabs(value) < 0x1p63), 0)) value = isfinite(value) ? fmod(value, 0x1p32) : 0;
  return (int32_t)(uint32_t)(int64_t)value;
}

static inline int is_index(const Array *array, double index) {
  return index >= 0 && index < array->length && index == (int32_t)index;
}

// NaN stands for `undefined`.
static double read_element(const Array *array, double index) {
  if (!is_index(array, index)) return NAN;
  switch (array->type) {
    case INT8: return ((int8_t *)array->elements)[(int32_t)index];
    case UINT8: return ((uint8_t *)array->elements)[(int32_t)index];
    case UINT16: return ((uint16_t *)array->elements)[(int32_t)index];
    case INT32: return ((int32_t *)array->elements)[(int32_t)index];
    case UINT32: return ((uint32_t *)array->elements)[(int32_t)index];
    case FLOAT32: return ((float *)array->elements)[(int32_t)index];
    default: return ((double *)array->elements)[(int32_t)index];
  }
}

static double write_element(const Array *array, double index, double value) {
  if (!is_index(array, index)) return value;
  switch (array->type) {
    case INT8: case UINT8: ((uint8_t *)array->elements)[(int32_t)index] = (uint8_t)to_int32(value); break;
    case UINT16: ((uint16_t *)array->elements)[(int32_t)index] = (uint16_t)to_int32(value); break;
    case INT32: case UINT32: ((int32_t *)array->elements)[(int32_t)index] = to_int32(value); break;
    case FLOAT32: ((float *)array->elements)[(int32_t)index] = (float)value; break;
    default: ((double *)array->elements)[(int32_t)index] = value;
  }
  return value;
}

// KERNELS

int splitrank_call_kernel(size_t index, const KernelBuffer *buffers, size_t buffer_count) {
  if (index >= sizeof(kernels) / sizeof(Kernel)) return 0;
  const Kernel *kernel = &kernels[index];
  if (buffer_count != 1 + kernel->array_count || buffer_count > MAX_KERNEL_BUFFER_COUNT) return 0;
  if (buffers[0].size < sizeof(double) * (kernel->array_count + kernel->number_count)) return 0;
  double *numbers = buffers[0].bytes;
  Array arrays[MAX_KERNEL_BUFFER_COUNT];
  for (size_t array_index = 0; array_index < kernel->array_count; array_index++) {
    if (!(numbers[array_index] >= INT8 && numbers[array_index] <= FLOAT64)) return 0;
    ElementType type = (ElementType)numbers[array_index];
    KernelBuffer buffer = buffers[1 + array_index];
    if (buffer.size > INT32_MAX) return 0;
    arrays[array_index] = (Array){buffer.bytes, (double)(buffer.size / element_sizes[type]), type};
  }
  kernel->function(numbers + kernel->array_count, arrays);
  return 1;
}
