// swift-tools-version:5.9
import PackageDescription

let package = Package(
  name: "Driver",
  dependencies: [.package(name: "SplitRank", path: "..")],
  targets: [.executableTarget(name: "Driver", dependencies: ["SplitRank"])]
)
