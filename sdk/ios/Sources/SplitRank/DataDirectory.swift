import Foundation

/// Return `result` of a system call, or throw the description of `errno`.
@discardableResult private func checkResult<T: SignedInteger>(_ result: T, _ path: String) throws -> T {
  if result < 0 { throw SplitRankError(message: "\(path): \(String(cString: strerror(errno)))") }
  return result
}

/// Call `writeContent` with a descriptor of `path`, and then wait for the disk.
private func synchronizeFile(_ path: String, flags: Int32, writeContent: (Int32) throws -> Void = { _ in }) throws {
  let descriptor = try checkResult(open(path, flags | O_CLOEXEC, 0o600), path)
  defer { close(descriptor) }
  try writeContent(descriptor)
  #if canImport(Darwin)
    try checkResult(fcntl(descriptor, F_FULLFSYNC), path)  // Its fsync leaves the data in the drive's cache.
  #else
    try checkResult(fsync(descriptor), path)
  #endif
}

/// The files of one device. The core decides their content, and makes commits atomic.
final class DataDirectory: Sendable {
  private let root: String
  private let lockFile: FileHandle

  init(root url: URL) throws {
    root = url.path
    try FileManager.default.createDirectory(at: url, withIntermediateDirectories: true)
    let descriptor = try checkResult(open("\(root)/lock", O_RDWR | O_CREAT | O_CLOEXEC, 0o600), root)
    lockFile = FileHandle(fileDescriptor: descriptor, closeOnDealloc: true)
    if flock(descriptor, LOCK_EX | LOCK_NB) != 0 { throw SplitRankError(message: "another Device has \(root) open") }
  }

  func listFiles(_ directory: String) -> [String] {
    (try? FileManager.default.contentsOfDirectory(atPath: "\(root)/\(directory)")) ?? []
  }

  /// Return nil only for a file that does not exist.
  func readFile(_ directory: String, _ name: String) throws -> Data? {
    do { return try Data(contentsOf: URL(fileURLWithPath: "\(root)/\(directory)/\(name)", isDirectory: false)) } catch
      CocoaError.fileReadNoSuchFile
    { return nil }
  }

  /// Replace each file atomically, and return once all are durable.
  func writeFiles(_ directory: String, _ contents: [(String, Data)]) throws {
    let (parent, temporary) = ("\(root)/\(directory)", "\(root)/\(directory)/temporary")
    if mkdir(parent, 0o700) == 0 { try synchronizeFile(root, flags: O_RDONLY) }
    for (name, content) in contents {
      try synchronizeFile(temporary, flags: O_WRONLY | O_CREAT | O_TRUNC) { descriptor in
        var rest = content[...]
        while !rest.isEmpty {
          rest = try rest.dropFirst(checkResult(rest.withUnsafeBytes { write(descriptor, $0.baseAddress, $0.count) }, temporary))
        }
      }
      try checkResult(rename(temporary, "\(parent)/\(name)"), temporary)
    }
    try synchronizeFile(parent, flags: O_RDONLY)
  }

  func deleteFiles(_ directory: String, _ names: [String]) { names.forEach { unlink("\(root)/\(directory)/\($0)") } }

  func hasMarker(_ name: String) -> Bool { access("\(root)/\(name)", F_OK) == 0 }

  /// The core's next commit reports a failure of the disk.
  func setMarker(_ name: String, isSet: Bool) {
    guard isSet else { return _ = unlink("\(root)/\(name)") }
    let descriptor = open("\(root)/\(name)", O_RDONLY | O_CREAT | O_CLOEXEC, 0o600)
    if descriptor >= 0 { try? FileHandle(fileDescriptor: descriptor).close() }
  }

  func close() { try? lockFile.close() }
}
