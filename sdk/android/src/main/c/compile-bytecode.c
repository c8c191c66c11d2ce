// Usage: compile-bytecode < SCRIPT > BYTECODE. The result runs only in the same version of QuickJS.
#include <stdio.h>

#include "quickjs.h"

static char source[1 << 23];

int main(void) {
  size_t size = fread(source, 1, sizeof(source) - 1, stdin);
  JSRuntime *runtime = JS_NewRuntime();
  JS_SetStripInfo(runtime, JS_STRIP_DEBUG);
  JSContext *context = JS_NewContext(runtime);
  JSValue script = JS_Eval(context, source, size, "splitrank.js", JS_EVAL_FLAG_COMPILE_ONLY);
  if (JS_IsException(script)) return fprintf(stderr, "%s\n", JS_ToCString(context, JS_GetException(context))), 1;
  uint8_t *bytecode = JS_WriteObject(context, &size, script, JS_WRITE_OBJ_BYTECODE);
  return fwrite(bytecode, 1, size, stdout) != size;
}
