// Run `make android-core` in the repository's root first.
plugins {
  id("com.android.library") version "8.13.0"
  kotlin("android") version "2.2.20"
  `maven-publish`
}

val repositoryRoot = projectDir.resolve("../..").canonicalFile
val quickJsDirectory = System.getenv("QUICKJS_DIRECTORY") ?: "$repositoryRoot/.tools/quickjs"

android {
  namespace = "splitrank"
  compileSdk = 36
  defaultConfig {
    minSdk = 24
    consumerProguardFiles("consumer-rules.pro")
    externalNativeBuild.cmake.arguments("-DQUICKJS_DIRECTORY=$quickJsDirectory")
  }
  externalNativeBuild.cmake.path = file("src/main/c/CMakeLists.txt")
  sourceSets.getByName("main") {
    manifest.srcFile("src/android/AndroidManifest.xml")
    kotlin.srcDir("src/android/kotlin")
    resources.srcDir("$repositoryRoot/build/android/resources")
  }
  publishing.singleVariant("release") { withSourcesJar() }
}

kotlin.jvmToolchain(17)

dependencies {
  api("org.jetbrains.kotlinx:kotlinx-coroutines-android:1.8.0")
  implementation("androidx.lifecycle:lifecycle-process:2.8.7")
  implementation("com.squareup.okhttp3:okhttp:4.12.0")
}

tasks.named("preBuild") {
  val bytecode = repositoryRoot.resolve("build/android/resources/splitrank/core.qbc")
  doFirst { check(bytecode.exists()) { "$bytecode is missing; run `make android-core`" } }
}

publishing.publications.register<MavenPublication>("release") {
  groupId = "splitrank"
  artifactId = "splitrank-android"
  version = "0.5.1"
  afterEvaluate { from(components["release"]) }
}
