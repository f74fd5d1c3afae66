# Needs only make and Python 3.11 or later. Everything is installed under .venv.
PYTHON ?= python3
# To test another Python beside it: make test VENV=.venv-3.15 UV_PYTHON=python3.15
VENV ?= .venv
BIN := $(VENV)/bin
INSTALLED := $(VENV)/.installed
UV := $(or $(shell command -v uv),.venv/tools/bin/uv)

KINDS := test-unit test-simulation test-cluster
.PHONY: demo test test-slow $(KINDS) test-upgrade test-heavy test-busy test-idle test-alone test-controls
.PHONY: lint format model-check simulate install
.DEFAULT_GOAL := demo

demo: install
	$(BIN)/keelhaul demo $(ARGS)

test: install
	$(BIN)/pytest -n $$(nproc) --maxprocesses 16 --dist loadgroup -m 'not (slow or heavy)' $(ARGS)

test-slow: install
	$(BIN)/pytest -n $$(nproc) --maxprocesses 24 --dist loadgroup -m 'slow and not heavy' $(ARGS)

$(KINDS): test-%: install
	$(BIN)/pytest -n $$(nproc) --maxprocesses 16 --dist loadgroup -m '$* and not heavy' $(ARGS)

# No test is pinned to cores. A busy test averages under one, and this leaves room for its bursts.
WITH_SPARE_CORES = $(BIN)/pytest -n $$(( $$(nproc) * 7 / 16 )) --dist loadgroup

test-upgrade: install
	$(WITH_SPARE_CORES) -m 'upgrade and not control' $(ARGS)

test-heavy: test-busy test-idle
	$(MAKE) test-alone

test-alone: install
	$(BIN)/pytest -m 'alone and not control' $(ARGS) || [ $$? = 5 ]

# Exit code 5 means that ARGS chose none of that half's tests.
test-busy: install
	$(WITH_SPARE_CORES) -m 'heavy and not (idle or alone or control)' $(ARGS) || [ $$? = 5 ]

test-idle: install
	$(BIN)/pytest -n $$(nproc) --maxprocesses 20 --dist loadgroup -m 'idle and not control' $(ARGS) || [ $$? = 5 ]

test-controls: install
	$(WITH_SPARE_CORES) -m control $(ARGS)

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

format: install
	$(BIN)/ruff check --fix-only .
	$(BIN)/ruff format .

# Needs spin and a C compiler.
model-check: install
	$(BIN)/python spec/check.py

simulate: install
	PYTHONPATH=tests $(BIN)/python -m simulation run 1:500 3:3000 5:1000 12:50 changes:3:500 \
		restores:3:1000 restores:5:200 links:3:100 links:5:100 jobs:3:500 graphs:3:300 late:3:100 \
		sessions:3:300 chats:3:300

install: $(INSTALLED)

$(INSTALLED): pyproject.toml uv.lock src/keelhaul/backends/_inlet.c | $(UV)
	UV_PROJECT_ENVIRONMENT=$(VENV) $(UV) sync --frozen --inexact
	touch $@

# Without uv, fetch a private copy: it is what reads the lock file. Debian's Python has no
# ensurepip, and there the system's pip does the fetching.
.venv/tools/bin/uv:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "keelhaul needs Python 3.11 or later: try make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv || $(PYTHON) -m venv --without-pip .venv
	$$(test -x $(BIN)/pip && echo $(BIN)/python || echo $(PYTHON)) -m pip install --quiet --target .venv/tools uv
