// The JNI binding of QuickJS for Engine.kt. Only numbers, strings and byte arrays cross it.
#include <jni.h>
#include <stdlib.h>
#include <time.h>

#include "kernels.h"
#include "quickjs.h"

#define METHOD(name) JNIEXPORT JNICALL Java_splitrank_Engine_##name

typedef struct {
  JSRuntime *runtime;
  JSContext *context;
  JSValue call_core;
  JNIEnv *env;    // Of the current call from Kotlin.
  jobject owner;  // The same.
} Engine;

static jclass object_class, string_class, double_class, bytes_class;
static jmethodID decode_string, encode_string, box_double, unbox_double, call_host_method;
static jstring charset;

static jclass find_class(JNIEnv *env, const char *name) {
  return (*env)->NewGlobalRef(env, (*env)->FindClass(env, name));
}

JNIEXPORT jint JNICALL JNI_OnLoad(JavaVM *vm, void *reserved) {
  JNIEnv *env;
  (*vm)->GetEnv(vm, (void **)&env, JNI_VERSION_1_6);
  object_class = find_class(env, "java/lang/Object");
  string_class = find_class(env, "java/lang/String");
  double_class = find_class(env, "java/lang/Double");
  bytes_class = find_class(env, "[B");
  // NewStringUTF expects modified UTF-8, which differs for NUL and for emoji.
  charset = (*env)->NewGlobalRef(env, (*env)->NewStringUTF(env, "UTF-8"));
  decode_string = (*env)->GetMethodID(env, string_class, "<init>", "([BLjava/lang/String;)V");
  encode_string = (*env)->GetMethodID(env, string_class, "getBytes", "(Ljava/lang/String;)[B");
  box_double = (*env)->GetMethodID(env, double_class, "<init>", "(D)V");
  unbox_double = (*env)->GetMethodID(env, double_class, "doubleValue", "()D");
  call_host_method = (*env)->GetMethodID(env, (*env)->FindClass(env, "splitrank/Engine"), "callHost",
                                         "([Ljava/lang/Object;)Ljava/lang/Object;");
  return JNI_VERSION_1_6;
}

static jbyteArray create_bytes(JNIEnv *env, const void *content, size_t size) {
  jbyteArray bytes = (*env)->NewByteArray(env, size);
  if (bytes && size) (*env)->SetByteArrayRegion(env, bytes, 0, size, content);
  return bytes;
}

static jobject convert_to_java(Engine *engine, JSValueConst value) {
  JNIEnv *env = engine->env;
  size_t size;
  double number;
  if (JS_IsNumber(value) && JS_ToFloat64(engine->context, &number, value) == 0)
    return (*env)->NewObject(env, double_class, box_double, number);
  if (JS_IsString(value)) {
    const char *text = JS_ToCStringLen(engine->context, &size, value);
    jbyteArray bytes = create_bytes(env, text, size);
    JS_FreeCString(engine->context, text);
    if (!bytes) return NULL;
    jobject string = (*env)->NewObject(env, string_class, decode_string, bytes, charset);
    (*env)->DeleteLocalRef(env, bytes);
    return string;
  }
  if (!JS_IsObject(value)) return NULL;
  const uint8_t *content = JS_GetArrayBuffer(engine->context, &size, value);
  return create_bytes(env, content, size);
}

static JSValue convert_to_script(Engine *engine, jobject value) {
  JNIEnv *env = engine->env;
  if (!value) return JS_UNDEFINED;
  if ((*env)->IsInstanceOf(env, value, double_class)) {
    double number = (*env)->CallDoubleMethod(env, value, unbox_double);
    return (*env)->ExceptionCheck(env) ? JS_UNDEFINED : JS_NewFloat64(engine->context, number);
  }
  int is_string = (*env)->IsInstanceOf(env, value, string_class);
  if (!is_string && !(*env)->IsInstanceOf(env, value, bytes_class)) return JS_UNDEFINED;
  jbyteArray bytes = is_string ? (*env)->CallObjectMethod(env, value, encode_string, charset) : value;
  if ((*env)->ExceptionCheck(env)) return (*env)->ExceptionClear(env), JS_UNDEFINED;
  jsize size = (*env)->GetArrayLength(env, bytes);
  jbyte *content = (*env)->GetByteArrayElements(env, bytes, NULL);
  JSValue result = is_string ? JS_NewStringLen(engine->context, (char *)content, size)
                             : JS_NewArrayBufferCopy(engine->context, (uint8_t *)content, size);
  (*env)->ReleaseByteArrayElements(env, bytes, content, JNI_ABORT);
  if (is_string) (*env)->DeleteLocalRef(env, bytes);
  return result;
}

static JSValue call_host(JSContext *context, JSValueConst receiver, int count, JSValueConst *values) {
  Engine *engine = JS_GetContextOpaque(context);
  JNIEnv *env = engine->env;
  (*env)->PushLocalFrame(env, 8);
  jobjectArray array = (*env)->NewObjectArray(env, count, object_class, NULL);
  // After an OutOfMemoryError, JNI allows no further call but the check.
  for (int index = 0; index < count && !(*env)->ExceptionCheck(env); index++) {
    jobject value = convert_to_java(engine, values[index]);
    if (!(*env)->ExceptionCheck(env)) (*env)->SetObjectArrayElement(env, array, index, value);
    (*env)->DeleteLocalRef(env, value);
  }
  jobject returned =
      (*env)->ExceptionCheck(env) ? NULL : (*env)->CallObjectMethod(env, engine->owner, call_host_method, array);
  int has_failed = (*env)->ExceptionCheck(env);
  if (has_failed) (*env)->ExceptionDescribe(env);  // It also clears the exception.
  JSValue result = has_failed ? JS_ThrowInternalError(context, "callHost threw an exception")
                              : convert_to_script(engine, returned);
  (*env)->PopLocalFrame(env, NULL);
  return result;
}

static JSValue get_monotonic_ms(JSContext *context, JSValueConst receiver, int count, JSValueConst *values) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return JS_NewFloat64(context, 1e3 * time.tv_sec + time.tv_nsec / 1e6);
}

static JSValue call_kernel(JSContext *context, JSValueConst receiver, int count, JSValueConst *values) {
  KernelBuffer buffers[MAX_KERNEL_BUFFER_COUNT];
  uint32_t kernel_index;
  if (count < 1 || count > MAX_KERNEL_BUFFER_COUNT || JS_ToUint32(context, &kernel_index, values[0]))
    return JS_ThrowTypeError(context, "callKernel needs an index and typed arrays");
  for (int index = 1; index < count; index++) {
    size_t offset, buffer_size;
    JSValue buffer = JS_GetTypedArrayBuffer(context, values[index], &offset, &buffers[index - 1].size, NULL);
    if (JS_IsException(buffer)) return buffer;
    buffers[index - 1].bytes = JS_GetArrayBuffer(context, &buffer_size, buffer) + offset;
    JS_FreeValue(context, buffer);  // The typed array keeps it.
  }
  if (splitrank_call_kernel(kernel_index, buffers, count - 1)) return JS_UNDEFINED;
  return JS_ThrowTypeError(context, "the script does not match the kernel %u", kernel_index);
}

// Run the pending promise jobs. If `result` is an exception, throw it in Kotlin.
static void finish_call(Engine *engine, JSValue result) {
  JNIEnv *env = engine->env;
  JSValue error = JS_IsException(result) ? JS_GetException(engine->context) : JS_UNDEFINED;
  for (JSContext *context; JS_ExecutePendingJob(engine->runtime, &context) != 0;) continue;
  if (JS_IsException(result)) {
    const char *message = JS_ToCString(engine->context, error);
    (*env)->ThrowNew(env, (*env)->FindClass(env, "java/lang/IllegalStateException"), message);
    JS_FreeCString(engine->context, message);
  }
  JS_FreeValue(engine->context, error);
  JS_FreeValue(engine->context, result);
}

jlong METHOD(createEngine)(JNIEnv *env, jobject owner, jbyteArray bytecode) {
  Engine *engine = malloc(sizeof(Engine));
  *engine = (Engine){.runtime = JS_NewRuntime(), .env = env, .owner = owner};
  JSContext *context = engine->context = JS_NewContext(engine->runtime);
  JS_SetContextOpaque(context, engine);
  JSValue global = JS_GetGlobalObject(context);
  JS_SetPropertyStr(context, global, "callHost", JS_NewCFunction(context, call_host, "callHost", 0));
  JS_SetPropertyStr(context, global, "callKernel", JS_NewCFunction(context, call_kernel, "", 0));
  JS_SetPropertyStr(context, global, "getMonotonicMs", JS_NewCFunction(context, get_monotonic_ms, "", 0));
  jbyte *content = (*env)->GetByteArrayElements(env, bytecode, NULL);
  JSValue script = JS_ReadObject(context, (uint8_t *)content, (*env)->GetArrayLength(env, bytecode),
                                 JS_READ_OBJ_BYTECODE);
  (*env)->ReleaseByteArrayElements(env, bytecode, content, JNI_ABORT);
  finish_call(engine, JS_IsException(script) ? script : JS_EvalFunction(context, script));
  engine->call_core = JS_GetPropertyStr(context, global, "callCore");
  JS_FreeValue(context, global);
  return (jlong)(intptr_t)engine;
}

void METHOD(callEngine)(JNIEnv *env, jobject owner, jlong pointer, jobjectArray array) {
  Engine *engine = (Engine *)(intptr_t)pointer;
  engine->env = env;
  engine->owner = owner;
  int count = (*env)->GetArrayLength(env, array);
  JSValue values[count];
  for (int index = 0; index < count; index++) {
    jobject value = (*env)->GetObjectArrayElement(env, array, index);
    values[index] = convert_to_script(engine, value);
    (*env)->DeleteLocalRef(env, value);  // Android 7 has room for 512 references.
  }
  JSValue result = JS_Call(engine->context, engine->call_core, JS_UNDEFINED, count, values);
  for (int index = 0; index < count; index++) JS_FreeValue(engine->context, values[index]);
  finish_call(engine, result);
}

void METHOD(destroyEngine)(JNIEnv *env, jobject owner, jlong pointer) {
  Engine *engine = (Engine *)(intptr_t)pointer;
  JS_FreeValue(engine->context, engine->call_core);
  JS_FreeContext(engine->context);
  JS_FreeRuntime(engine->runtime);
  free(engine);
}
