PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
C_SOURCES := $(shell find src -name '*.[ch]' -o -name '*.cpp')
# Half the cores, because most tests start sites of their own; two even so, because many only wait.
WORKERS ?= $(shell n=$$(( $$(nproc) / 2 )); echo $$(( n > 2 ? n : 2 )))
PYTEST = $(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal

# Sets of strings then have one order, so that a test meets the same cases in every run.
export PYTHONHASHSEED := 0

.PHONY: test demo lint install

# The known bugs come last, so that they disturb no timing.
test: $(INSTALLED)
	$(PYTEST) --ignore tests/known_bugs $(PYTEST_ARGS)
	$(if $(PYTEST_ARGS),,$(PYTEST) tests/known_bugs)

demo: $(INSTALLED)
	$(BIN)/farpoint demo

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

install: $(INSTALLED)

$(INSTALLED): pyproject.toml constraints.txt $(wildcard setup.py) $(C_SOURCES) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt --editable '.[dev]'
	touch $@

$(BIN)/pip:
	$(PYTHON) -m venv .venv
