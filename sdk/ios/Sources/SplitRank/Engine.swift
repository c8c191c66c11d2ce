import CKernels
import Foundation

#if canImport(JavaScriptCore)
  import JavaScriptCore
#else
  import CJavaScriptCore
#endif

/// One context, through the C API that Apple's JavaScriptCore and WebKitGTK's share. Use it on one serial queue.
/// A value is a Double, String, Data or nil.
final class Engine {
  private let context = JSGlobalContextCreate(nil)!
  private let onCall: ([Any?]) throws -> Any?
  private var coreFunction: JSValueRef?

  init(script: String, onCall: @escaping ([Any?]) throws -> Any?) throws {
    self.onCall = onCall
    defineFunction("getMonotonicMs") { context, _, _, _, _, _ in
      JSValueMakeNumber(context, Double(DispatchTime.now().uptimeNanoseconds) / 1e6)
    }
    defineFunction("callKernel") { context, _, _, count, values, exception in
      let buffers = (1..<max(count, 1)).map { Engine.getKernelBuffer(context, values![$0]) }
      if count == 0 || splitrank_call_kernel(Int(JSValueToNumber(context, values![0], nil)), buffers, count - 1) == 0 {
        exception?.pointee = JSObjectMakeError(context, 0, nil, nil)
      }
      return JSValueMakeUndefined(context)
    }
    defineFunction("callHost") { _, function, _, count, values, exception in
      let engine = Unmanaged<Engine>.fromOpaque(JSObjectGetPrivate(function)).takeUnretainedValue()
      do {
        return engine.convertToScript(try engine.onCall((0..<count).map { engine.convertToSwift(values![$0]) }))
      } catch {
        exception?.pointee = engine.convertToScript("\(error)")
        return nil
      }
    }
    coreFunction = try catchException { exception in
      withScriptString(script + ";callCore") { JSEvaluateScript(context, $0, nil, nil, 1, exception) }
    }
  }

  deinit { JSGlobalContextRelease(context) }

  /// JavaScriptCore runs the pending promise jobs before it returns.
  func callCore(_ values: [Any?]) throws {
    // The garbage collector scans the stack, but not a Swift array.
    let arguments: [JSValueRef?] = values.map {
      let value = convertToScript($0)
      JSValueProtect(context, value)
      return value
    }
    defer { arguments.forEach { JSValueUnprotect(context, $0) } }
    _ = try catchException { JSObjectCallAsFunction(context, coreFunction, nil, arguments.count, arguments, $0) }
  }

  private func defineFunction(_ name: String, _ callback: @escaping JSObjectCallAsFunctionCallback) {
    var definition = JSClassDefinition()
    definition.callAsFunction = callback
    let functionClass = JSClassCreate(&definition)
    defer { JSClassRelease(functionClass) }
    let function = JSObjectMake(context, functionClass, Unmanaged.passUnretained(self).toOpaque())
    withScriptString(name) { JSObjectSetProperty(context, JSContextGetGlobalObject(context), $0, function, 0, nil) }
  }

  /// A value that is no typed array is empty. The documentation leaves open whether the array's own pointer has its offset,
  /// but that pointer needs one call less and allocates nothing.
  private static func getKernelBuffer(_ context: JSContextRef?, _ array: JSValueRef?) -> KernelBuffer {
    let offset = JSObjectGetTypedArrayByteOffset(context, array, nil)
    let pointer =
      offset == 0
      ? JSObjectGetTypedArrayBytesPtr(context, array, nil)
      : JSObjectGetArrayBufferBytesPtr(context, JSObjectGetTypedArrayBuffer(context, array, nil), nil)
    guard let bytes = pointer else { return KernelBuffer() }
    return KernelBuffer(bytes: bytes + offset, size: JSObjectGetTypedArrayByteLength(context, array, nil))
  }

  private func catchException(_ work: (UnsafeMutablePointer<JSValueRef?>) -> JSValueRef?) throws -> JSValueRef? {
    var exception: JSValueRef?
    let result = work(&exception)
    if exception != nil { throw SplitRankError(message: readString(exception)) }
    return result
  }

  private func withScriptString<T>(_ text: String, _ work: (JSStringRef?) -> T) -> T {
    let units = Array(text.utf16)
    let string = JSStringCreateWithCharacters(units, units.count)
    defer { JSStringRelease(string) }
    return work(string)
  }

  private func readString(_ value: JSValueRef?) -> String {
    let string = JSValueToStringCopy(context, value, nil)
    defer { JSStringRelease(string) }
    let units = UnsafeBufferPointer(start: JSStringGetCharactersPtr(string), count: JSStringGetLength(string))
    return String(decoding: units, as: UTF16.self)
  }

  private func convertToSwift(_ value: JSValueRef?) -> Any? {
    if JSValueIsNumber(context, value) { return JSValueToNumber(context, value, nil) }
    if JSValueIsString(context, value) { return readString(value) }
    guard JSValueIsObject(context, value) else { return nil }
    let count = JSObjectGetArrayBufferByteLength(context, value, nil)
    return count == 0 ? Data() : Data(bytes: JSObjectGetArrayBufferBytesPtr(context, value, nil), count: count)
  }

  private func convertToScript(_ value: Any?) -> JSValueRef? {
    switch value {
    case let number as Double: return JSValueMakeNumber(context, number)
    case let text as String: return withScriptString(text) { JSValueMakeString(context, $0) }
    case let data as Data:
      let copy = UnsafeMutablePointer<UInt8>.allocate(capacity: max(data.count, 1))
      data.copyBytes(to: copy, count: data.count)
      return JSObjectMakeArrayBufferWithBytesNoCopy(context, copy, data.count, { bytes, _ in bytes?.deallocate() }, nil, nil)
    default: return JSValueMakeUndefined(context)
    }
  }
}
