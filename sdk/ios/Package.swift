// swift-tools-version:5.9
import PackageDescription

// Apple's platforms have JavaScriptCore, CryptoKit and a sound URLSession. On Linux, these modules replace them.
#if os(Linux)
  let linuxModules = ["CCurl", "CJavaScriptCore", "COpenSSL"]
#else
  let linuxModules: [String] = []
#endif

let package = Package(
  name: "SplitRank",
  platforms: [.iOS(.v16)],
  products: [.library(name: "SplitRank", targets: ["SplitRank"])],
  targets: linuxModules.map { .systemLibrary(name: $0, path: "Linux/\($0)") } + [
    .target(name: "CKernels"),  // `make ios-core` generates it, and core.js.
    .target(
      name: "SplitRank", dependencies: (["CKernels"] + linuxModules).map { .target(name: $0) },
      resources: [.copy("core.js")]),
  ]
)
