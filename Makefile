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

UNDERSTUDY = scripts/as-root target/release/understudy

bench: build
	$(UNDERSTUDY) bench latency --program redis --native
	$(UNDERSTUDY) bench latency --program redis --redis-wait
	$(UNDERSTUDY) bench latency --program redis
	$(UNDERSTUDY) bench latency --program dispatch --native
	$(UNDERSTUDY) bench latency --program dispatch
	$(UNDERSTUDY) bench failover --program redis
	$(UNDERSTUDY) bench failover --program dispatch
	scripts/as-root cargo bench --locked -p sandbox

packages:
	@scripts/install-packages
