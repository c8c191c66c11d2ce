require 'json'

package = JSON.parse(File.read(File.join(__dir__, '..', 'package.json')))

Pod::Spec.new do |spec|
  spec.name = 'SplitRank'
  spec.version = package['version']
  spec.summary = package['description']
  # CocoaPods requires these three, although the pod is always installed from a local path.
  spec.author = 'SplitRank'
  spec.homepage = 'https://splitrank.invalid'
  spec.source = { git: '' }
  spec.platforms = { ios: '16.4' }
  spec.swift_version = '5.9'
  spec.static_framework = true
  spec.source_files = '**/*.swift'
  spec.pod_target_xcconfig = { 'DEFINES_MODULE' => 'YES' }
  spec.dependency 'ExpoModulesCore'
end
