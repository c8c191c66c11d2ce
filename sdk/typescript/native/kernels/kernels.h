// What a host's `callKernel(index, ...typedArrays)` calls.
#include <stddef.h>

#define MAX_KERNEL_BUFFER_COUNT 64

typedef struct {
  void *bytes;
  size_t size;
} KernelBuffer;

// Return 0, without any effect, if the arguments are not those of the kernel `index`.
int splitrank_call_kernel(size_t index, const KernelBuffer *buffers, size_t buffer_count);
