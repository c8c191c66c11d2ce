PYTHON ?= python3
RELEASES := 0.1.0 0.2.0 0.3.0 0.4.0 0.5.0
RELEASE_COMMIT_0.1.0 := c75f5ca
RELEASE_COMMIT_0.2.0 := 8a5399e
RELEASE_COMMIT_0.3.0 := a0b81d4
RELEASE_COMMIT_0.4.0 := 9e0d60ba
RELEASE_COMMIT_0.5.0 := c1876505
export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/.tools/bin:$(PATH)
# Installed wheels share the checkout's compiled kernels.
export SPLITRANK_KERNEL_CACHE ?= $(CURDIR)/src/splitrank/compilation/__pycache__/kernels
# Without cached bytecode, each process of each test's cluster compiles the package again.
unexport PYTHONDONTWRITEBYTECODE
# A test needs more than one core on average. Unlike pytest's own count of the cores, nproc respects the CPU affinity.
export PYTEST_XDIST_AUTO_NUM_WORKERS ?= $(shell echo $$((($$(env -u OMP_NUM_THREADS nproc) * 2 + 1) / 3)))
COMPILE_KERNELS := python -m splitrank.compilation splitrank.gateway.worker splitrank.aggregation.service splitrank.admin.api
PARALLEL := --numprocesses auto --dist worksteal

.PHONY: install demo example-app lowest-kernels stage-builds test test-lowest test-prerequisites test-procedures test-quick test-react-native test-seeds test-store test-typescript test-upgrade test-generator lint bench bench-setup etcd go kernels kotlin nginx promtool schema

install: .venv/installed

demo: .venv/installed
	.venv/bin/splitrank demo $(ARGS)

test: kernels etcd go nginx promtool
	.venv/bin/pytest $(PARALLEL) --maxprocesses 24 $(ARGS)

# Otherwise the first tests wait for the compiler. With a filled cache, this takes a second.
kernels: .venv/installed-dev
	.venv/bin/$(COMPILE_KERNELS) fixtures.kernels

# What several test targets share, so that they can then run at once.
test-prerequisites: kernels sdk/typescript/node_modules/.package-lock.json etcd go kotlin nginx promtool

# What only one test target needs.
stage-builds: $(RELEASES:%=build/release-%/installed) lowest-kernels android-test-builds ios-test-builds

test-quick: kernels etcd
	.venv/bin/pytest $(PARALLEL) --maxprocesses 24 -m 'not slow' $(ARGS)

# Seed 143 is expected to fail. See journal/bug-lost-file-blocks-departure.md.
test-seeds: .venv/installed
	.venv/bin/splitrank simulate-seeds 1 200 $(ARGS)

test-typescript: sdk/typescript/node_modules/.package-lock.json
	cd sdk/typescript && npm test

sdk/typescript/node_modules/.package-lock.json: sdk/typescript/package-lock.json
	cd sdk/typescript && npm ci --no-audit --no-fund

# With install-links in the example's .npmrc, npm packs both packages and installs the archives.
example-app: sdk/typescript/node_modules/.package-lock.json
	cd sdk/typescript && npm run prepack
	cd sdk/react-native && npm run prepack
	cd examples/expo && npm ci --no-audit --no-fund

# conda-forge's kotlinc needs CONDA_PREFIX, and brings Java.
test-react-native: export CONDA_PREFIX := $(CURDIR)/.tools/kotlinc/conda
test-react-native: export PATH := $(PATH):$(CURDIR)/.tools/kotlinc/conda/bin
test-react-native: kernels example-app kotlin
	cd sdk/typescript && npx tsc -p ../../examples/expo && \
		npx prettier --config package.json --check ../react-native ../../examples/expo/*.tsx
	EXPO_DIRECTORY=examples/expo .venv/bin/pytest $(PARALLEL) --maxprocesses 3 tests/react_native $(ARGS)

lint: .venv/installed-dev
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy

schema: .venv/installed-dev
	.venv/bin/python -m grpc_tools.protoc --proto_path sdk/python/splitrank/protocol \
		--descriptor_set_out sdk/python/splitrank/protocol/splitrank.binpb splitrank.proto

bench: bench-setup
	.venv/bin/python -m benchmarks.run $(ARGS)

bench-setup: .venv/installed .venv-peers/installed etcd nginx build/fleet-generator
	.venv/bin/$(COMPILE_KERNELS)
	-@$(MAKE) build/release-0.4.0/installed
	@scripts/install-program wrk wrk wrk libluajit-5.1-2

build/fleet-generator: $(wildcard benchmarks/fleet/generator/*) | go
	CGO_ENABLED=0 go -C benchmarks/fleet/generator build -buildvcs=false -o $(CURDIR)/$@

test-generator: go
	CGO_ENABLED=0 go -C benchmarks/fleet/generator test -vet=all -count=1

# Go 1.24 added SHAKE-128 to its standard library, and Debian 12 has 1.19.
go:
	@go list crypto/sha3 >/dev/null 2>&1 || \
		DEBIAN_SUITES=trixie scripts/install-program go 'go-nocgo>=1.24' golang-go golang-1.24-go golang-1.24-src

kotlin:
	@scripts/install-program kotlinc kotlin

nginx:
	@scripts/install-program nginx nginx nginx libpcre2-8-0 libnginx-mod-stream

promtool:
	@scripts/install-program promtool prometheus prometheus

# etcd 3.4 is past its end of life, and Debian 12 has no later one. Other systems fall back to their own package.
etcd:
	@.tools/bin/etcd --version 2>/dev/null | grep -q 'Version: 3\.5\.' || rm -rf .tools/etcd .tools/bin/etcd
	@DEBIAN_SUITES="trixie forky" scripts/install-program etcd etcd=3.5 'etcd-server=3.5.*' || \
		scripts/install-program etcd etcd etcd-server

# The upgrade from etcd 3.4, and the store's tests again on that release.
test-store: kernels etcd
	@TOOLS_DIRECTORY=$(CURDIR)/.tools/etcd-3.4 DEBIAN_SUITES=bookworm \
		scripts/install-program etcd etcd=3.4 'etcd-server=3.4.*'
	OLDER_ETCD=$(CURDIR)/.tools/etcd-3.4/bin/etcd .venv/bin/pytest \
		tests/cluster/etcd/test_supervision.py::test_members_are_upgraded_one_at_a_time
	PATH="$(CURDIR)/.tools/etcd-3.4/bin:$$PATH" .venv/bin/pytest \
		$(PARALLEL) --maxprocesses 6 tests/store tests/cluster/etcd $(ARGS)

# Every ordered pair of the documented operator procedures. `make test` runs a sample of them.
test-procedures: kernels etcd
	ALL_PROCEDURE_PAIRS=1 .venv/bin/pytest $(PARALLEL) --maxprocesses 16 \
		tests/procedures/test_pairs.py $(ARGS)

# A short run on the lowest version of each dependency that pyproject.toml allows.
test-lowest: lowest-kernels etcd
	.venv-lowest/bin/pytest $(PARALLEL) --maxprocesses 4 $(ARGS) tests/cli tests/catalog tests/model \
		tests/privacy tests/admin/test_api.py tests/gateway/test_worker.py tests/store/test_contract.py

# The compiler locks its cache directory, so a second directory lets `kernels` run at the same time.
test-lowest lowest-kernels: export SPLITRANK_KERNEL_CACHE := $(CURDIR)/.venv-lowest/kernels
lowest-kernels: .venv-lowest/installed
	.venv-lowest/bin/$(COMPILE_KERNELS) fixtures.kernels

# Upgrades clusters and device storage of each release to this checkout, by the documented steps.
test-upgrade: kernels etcd $(RELEASES:%=build/release-%/installed)
	rm -f dist/wheels/splitrank-*.whl
	.venv/bin/pip wheel --quiet --constraint constraints.txt --wheel-dir dist/wheels .
	RELEASES_DIRECTORY=build .venv/bin/pytest $(PARALLEL) --maxprocesses 16 tests/upgrade $(ARGS)

build/release-%/installed:
	mkdir -p $(@D)/source
	git archive --output $(@D)/source.tar $(RELEASE_COMMIT_$*)
	tar --extract --file $(@D)/source.tar --directory $(@D)/source
	$(PYTHON) -m venv --clear $(@D)/venv
	$(@D)/venv/bin/pip install --quiet --no-compile --constraint $(@D)/source/constraints.txt $(@D)/source
	$(@D)/venv/bin/python -m compileall -qq -j 4 $(@D)/venv/lib
	if [ -d $(@D)/source/src/splitrank/compilation ]; then $(@D)/venv/bin/$(COMPILE_KERNELS); fi
	touch $@

.venv-lowest/installed: pyproject.toml
	$(PYTHON) -m venv --clear .venv-lowest
	sed -n 's/^    "\(.*\)>=\(.*\)",$$/\1==\2/p' pyproject.toml >.venv-lowest/constraints.txt
	grep -E '^(hypothesis|pytest)' constraints.txt >>.venv-lowest/constraints.txt
	.venv-lowest/bin/pip install --quiet --no-compile --constraint .venv-lowest/constraints.txt --editable . \
		hatchling hypothesis pytest-asyncio pytest-timeout pytest-xdist
	touch $@

.venv/bin/pip:
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml constraints.txt | .venv/bin/pip
	.venv/bin/pip install --quiet --constraint constraints.txt --editable .
	.venv/bin/python -m compileall -q -j 0 src sdk/python
	touch $@

.venv/installed-dev: pyproject.toml constraints.txt | .venv/bin/pip
	.venv/bin/pip install --quiet --no-compile --constraint constraints.txt --editable '.[dev]'
	.venv/bin/python -m compileall -qq -j 0 src sdk/python .venv/lib
	touch $@ .venv/installed

.venv-peers/installed: benchmarks/peers/requirements.txt pyproject.toml
	$(PYTHON) -m venv .venv-peers
	.venv-peers/bin/pip install --quiet --requirement benchmarks/peers/requirements.txt --editable .
	$(PYTHON) -m venv .venv-peers/flower  # Its pinned dependencies conflict with this project's.
	.venv-peers/flower/bin/pip install --quiet flwr==1.42.0
	touch $@

include sdk/native.mk
