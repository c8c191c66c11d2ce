PYTHON ?= python3
export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/.tools/bin:$(PATH)

.PHONY: install demo test test-typescript lint etcd

install: .venv/installed

demo: .venv/installed
	.venv/bin/splitrank demo $(ARGS)

test: .venv/installed-dev etcd
	.venv/bin/pytest --numprocesses auto --maxprocesses 12 --dist worksteal $(ARGS)

test-typescript:
	cd sdk/typescript && npm ci --no-audit --no-fund && npm test

lint: .venv/installed-dev
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy

etcd:
	@scripts/install-etcd

.venv/bin/pip:
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml constraints.txt | .venv/bin/pip
	.venv/bin/pip install --quiet --constraint constraints.txt --editable .
	touch $@

.venv/installed-dev: pyproject.toml constraints.txt | .venv/bin/pip
	.venv/bin/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	touch $@ .venv/installed
