.PHONY: deb fixtures simulate build campaign compatibility conformance demo test lint bench disk-use packages

build: packages
	cargo build --release --locked --workspace
	@! grep -q -e UNDERSTUDY_SABOTAGE -e UNDERSTUDY_RELEASES_AHEAD target/release/understudy || { echo "test hooks are in the release build"; exit 1; }

deb: build
	scripts/package target/release/understudy target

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
	$(UNDERSTUDY) bench latency --program redis --durability memory
	$(UNDERSTUDY) bench latency --program dispatch --native
	$(UNDERSTUDY) bench latency --program dispatch
	$(UNDERSTUDY) bench latency --program dispatch --durability memory
	$(UNDERSTUDY) bench failover --program redis
	$(UNDERSTUDY) bench failover --program dispatch
	$(UNDERSTUDY) bench gateways
	$(UNDERSTUDY) bench scale --nodes 30 --drained 2 --plot target/scale.svg
	$(UNDERSTUDY) bench sentinel
	$(UNDERSTUDY) bench latency --program redis --backup paused
	$(UNDERSTUDY) bench latency --program redis --backup slow
	$(UNDERSTUDY) bench neighbours
	$(UNDERSTUDY) bench density --program redis
	$(UNDERSTUDY) bench density --program dispatch
	$(UNDERSTUDY) bench latency --program redis --duration 10m
	$(UNDERSTUDY) bench latency --program java --duration 60s --native
	$(UNDERSTUDY) bench latency --program java --duration 60s
	$(UNDERSTUDY) bench latency --program threads --connections 64
	$(UNDERSTUDY) bench latency --program threads --connections 1000
	$(UNDERSTUDY) bench save --native
	$(UNDERSTUDY) bench save
	scripts/as-root cargo bench --locked -p sandbox

SEED = 1
FAULTS = 1000

campaign: build
	rm -rf target/campaign
	$(UNDERSTUDY) campaign --seed $(SEED) --faults $(FAULTS) --out target/campaign

simulate: packages
	cargo run --locked -p simulator -- --seeds 100000

disk-use: build
	scripts/as-root scripts/disk-use

conformance: build
	scripts/as-root tests/conformance/run cpython
	scripts/as-root tests/conformance/run libuv
	scripts/as-root tests/conformance/run redis

compatibility:
	UNDERSTUDY_UPDATE_DOCS=1 cargo test --locked -p understudy --test sandbox -- the_current_call_table

# Rewrites the stored state and messages of the newest versions. CONTRIBUTING.md says when that is right.
fixtures: packages
	scripts/as-root env UNDERSTUDY_REWRITE_FIXTURES=1 cargo test --locked --workspace --test cluster operating::fixtures

packages:
	@scripts/install-packages
