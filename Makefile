.PHONY: build demo test lint bench packages

build: packages
	cargo build --release --locked --workspace

demo: build
	@scripts/as-root scripts/demo

test: lint
	cargo build --locked --workspace
	scripts/as-root cargo test --locked --workspace

lint: packages
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings

bench: build
	scripts/as-root cargo bench --locked -p sandbox

packages:
	@scripts/install-packages
