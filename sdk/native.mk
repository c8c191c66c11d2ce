# The native hosts. The root's Makefile includes this file.
CORE_SOURCES := $(shell find sdk/typescript/src sdk/typescript/native -type f) sdk/typescript/node_modules/.package-lock.json
BUNDLE := node sdk/typescript/native/bundle.mjs
QUICKJS_DIRECTORY ?= $(CURDIR)/.tools/quickjs
KOTLIN_PREFIX := $(CURDIR)/.tools/kotlinc/conda
KOTLINC := CONDA_PREFIX=$(KOTLIN_PREFIX) PATH="$(KOTLIN_PREFIX)/bin:$$PATH" kotlinc -Werror
KOTLIN_SOURCES := $(shell find sdk/android/src/main -name '*.kt')
JAR_DIRECTORY := .tools/jars/usr/share/java
KOTLIN_LIBRARIES := $(KOTLIN_PREFIX)/libexec/kotlin/lib/kotlinx-coroutines-core-jvm.jar:$(JAR_DIRECTORY)/okhttp.jar:$(JAR_DIRECTORY)/okio.jar
SWIFT_CORE := sdk/ios/Sources/SplitRank/core.js
SWIFT_KERNELS := sdk/ios/Sources/CKernels

.PHONY: android-core ios-core android-driver ios-driver android-test-builds ios-test-builds android-check-builds ios-check-builds test-android test-ios

# What Gradle and SwiftPM cannot build themselves.
android-core: build/android/resources/splitrank/core.qbc
ios-core: $(SWIFT_CORE)

android-driver: build/android/driver.jar build/android/resources/splitrank/core.qbc build/android/jvm/libsplitrank.so
ios-driver: build/ios/release/Driver

# For benchmarks/independent_check.
android-check-builds: android-driver build/android/check/splitrank/core.qbc
ios-check-builds: ios-driver build/ios/check.js

android-test-builds: android-check-builds build/android/conformance/splitrank/core.qbc build/android/api-check.jar
ios-test-builds: ios-check-builds build/ios/conformance.js build/ios/syntax-check

test-android: kernels etcd android-test-builds
	NATIVE_HOST=android .venv/bin/pytest $(PARALLEL) --maxprocesses 3 tests/native $(ARGS)

test-ios: kernels etcd ios-test-builds
	NATIVE_HOST=ios .venv/bin/pytest $(PARALLEL) --maxprocesses 3 tests/native $(ARGS)

$(SWIFT_CORE): $(CORE_SOURCES)
	$(BUNDLE) sdk/typescript/native/main.ts $@ $(SWIFT_KERNELS)/kernels.c
	install -D -m 644 sdk/typescript/native/kernels/kernels.h $(SWIFT_KERNELS)/include/kernels.h

build/android/resources.js: $(CORE_SOURCES)
	$(BUNDLE) sdk/typescript/native/main.ts $@ $(@:.js=.c)

# A test's script calls the kernels that the host was built with.
BUNDLE_TEST_SCRIPT = $(BUNDLE) $< $@ $(@:.js=.c) && cmp build/android/resources.c $(@:.js=.c) || { rm -f $@; false; }

build/%/conformance.js: sdk/typescript/test/native-conformance.ts build/android/resources.js $(wildcard sdk/typescript/test/*) sdk/conformance/vectors.json
	$(BUNDLE_TEST_SCRIPT)

build/%/check.js: benchmarks/independent_check/native_script.mjs benchmarks/independent_check/typescript_commands.mjs build/android/resources.js
	$(BUNDLE_TEST_SCRIPT)

build/android/%/splitrank/core.qbc: build/android/%.js build/android/compiler/compile-bytecode
	mkdir -p $(@D)
	build/android/compiler/compile-bytecode <$< >$@.tmp && mv $@.tmp $@

build/android/compiler/compile-bytecode: sdk/android/src/main/c/compile-bytecode.c | $(QUICKJS_DIRECTORY)/quickjs.c build/android/resources.js
	cmake --log-level=WARNING -S sdk/android/src/main/c -B $(@D) -DQUICKJS_DIRECTORY=$(QUICKJS_DIRECTORY)
	cmake --build $(@D) --target compile-bytecode

build/android/jvm/libsplitrank.so: $(wildcard sdk/android/src/main/c/*) build/android/resources.js build/android/compiler/compile-bytecode | kotlin
	cmake --log-level=WARNING -B build/android/compiler -S sdk/android/src/main/c -DJAVA_HOME=$(KOTLIN_PREFIX)/lib/jvm
	cmake --build build/android/compiler --target splitrank
	install -D build/android/compiler/libsplitrank.so $@

build/android/driver.jar: $(KOTLIN_SOURCES) sdk/android/test/Driver.kt | kotlin .tools/jars/installed
	$(KOTLINC) -cp $(KOTLIN_LIBRARIES):$(JAR_DIRECTORY)/json-android.jar $^ -include-runtime -d $@

# With -no-jdk, a use of any API that Android 6 lacks is an error.
build/android/api-check.jar: $(KOTLIN_SOURCES) sdk/android/src/android/kotlin/splitrank/AndroidPlatform.kt | kotlin .tools/jars/installed
	$(KOTLINC) -no-jdk -cp $(KOTLIN_LIBRARIES):$(JAR_DIRECTORY)/com.android.android-23.jar $^ -d $@

build/ios/release/Driver: $(shell find sdk/ios -name '*.swift' -o -name shim.h) $(SWIFT_CORE) | .tools/swift/run
	.tools/swift/run swift build -c release --package-path sdk/ios/test --scratch-path build/ios -Xcc -I/usr/include/webkitgtk-4.1
	touch $@

# The parser also reads the branches that need Apple's frameworks.
build/ios/syntax-check: $(shell find sdk/ios/Sources sdk/ios/example -name '*.swift') sdk/react-native/ios/SplitRankModule.swift | .tools/swift/run
	.tools/swift/run swiftc -parse $^
	mkdir -p $(@D) && touch $@

$(CURDIR)/.tools/quickjs/quickjs.c:
	scripts/download-debian trixie $(@D) source --download-only quickjs
	tar --extract --strip-components 1 --directory $(@D) --file $(@D)/quickjs_*.orig.tar.xz

# Debian 11 was the last release with android.jar.
.tools/jars/installed:
	scripts/download-debian bullseye $(@D) download libandroid-23-java libandroid-json-org-java libokhttp-java libokio-java
	for package in $(@D)/*.deb; do dpkg -x $$package $(@D); done
	touch $@

.tools/swift/run:
	scripts/install-swift $(@D)
