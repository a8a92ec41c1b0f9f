.PHONY: deb fixtures simulate build campaign commands compatibility conformance demo test lint bench soak packages
.PHONY: bench-targets bench-baseline bench-failover bench-crowds bench-endurance bench-fleet bench-programs
.PHONY: bench-machine bench-alone bench-stock

build:
	@scripts/install-packages scripts/packages-to-build.txt
	cargo build --release --locked --workspace
	@! grep -q -e UNDERSTUDY_SABOTAGE -e UNDERSTUDY_STOP_AT -e UNDERSTUDY_MEMORY_PLANS -e UNDERSTUDY_RELEASES_AHEAD target/release/understudy target/release/understudy-replica || { echo "test hooks are in the release build"; exit 1; }

.PHONY: quick profile profile-check

# An optimized build with no test hooks, in target/quick.
quick:
	@scripts/install-packages scripts/packages-to-build.txt
	cargo build --profile quick --locked --workspace

# Renews the profile by which release builds lay out their code. Commit the result.
profile: packages
	@scripts/install-packages scripts/packages-to-profile.txt
	UNDERSTUDY_COUNTS_IN=$(CURDIR)/target/counting/raw CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_DEBUG=false \
		cargo build --release --locked --workspace --target-dir target/counting
	scripts/as-root scripts/profile target/counting/release target/counting/release.profdata
	cp target/counting/release.profdata scripts

# Fails if the hot functions have changed since the profile was made.
profile-check: packages build
	@scripts/install-packages scripts/packages-to-profile.txt
	scripts/as-root scripts/profile-check target/release

deb: build
	scripts/package target/release/understudy target

demo: build
	@scripts/as-root scripts/demo

# Tests that this machine can't run are listed as ignored.
SKIPS = $(shell [ "$$(nproc)" -ge 4 ] || echo --features understudy/few-cores)
SKIPS += $(shell [ "$$(nproc)" -ge 16 ] || echo --features understudy/under-16-cores)
SKIPS += $(shell grep -qw cpuid_fault /proc/cpuinfo || echo --features understudy/no-cpuid-faults)
SKIPS += $(shell scripts/build-releases --is-possible || echo --features understudy/no-history)

# For some of them: make test ONLY='drains:: tcp/'
test: packages
	@mkdir -p target && rm -f $(OTHER_BUILDS)
	@$(MAKE) --no-print-directory --jobs run-tests other-builds

.PHONY: prepare-tests run-tests other-builds quicker-builds releases check doc

# Their shell's id, by which the runner keeps them off the cores of timed tests, and then their exit status.
OTHER_BUILDS = target/other-builds

run-tests: prepare-tests
	scripts/as-root target/debug/run-tests --other-builds $(OTHER_BUILDS) $(ONLY)

# Without the sync, the tests on the real disk would share it with what the builds have written.
other-builds:
	@echo $$$$ >$(OTHER_BUILDS); \
	nice -n 15 $(MAKE) --no-print-directory --output-sync build quicker-builds; status=$$?; \
	sync --file-system target; echo $$status >>$(OTHER_BUILDS); exit $$status

# The release build is the last to end, so these give way to it.
quicker-builds:
	@chrt --idle 0 $(MAKE) --no-print-directory --output-sync lint releases
	cargo test --locked --workspace --doc $(SKIPS) --quiet >target/doc-tests.txt || { cat target/doc-tests.txt; exit 1; }

releases:
	scripts/build-releases

prepare-tests:
	cargo build --locked --workspace --bins --tests $(SKIPS) --quiet --message-format json-render-diagnostics >target/tests.json
	scripts/as-root target/debug/understudy-lab dev prepare

# The quick part of `make test`, which needs no root.
check: lint doc
	cargo test --locked --workspace --lib

doc: packages
	RUSTDOCFLAGS='-D warnings' cargo doc --locked --workspace --no-deps --document-private-items

# Clippy has a folder of its own, so that it doesn't wait for a build's lock.
lint: packages
	@cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
	@cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
	cargo fmt --all --check
	scripts/lint-python
	cargo clippy --locked --workspace --all-targets --quiet --target-dir target/lint -- -D warnings

UNDERSTUDY = scripts/as-root target/release/understudy

# For a first look: make bench-targets DURATION=3s PROGRAMS=dispatch
PROGRAMS = redis dispatch
RUNS = 3
DURATION = 10s
RUNS_OF = --runs $(RUNS) --duration $(DURATION)
FOR_EACH = set -e; for program in $(PROGRAMS); do

bench: bench-machine bench-alone bench-stock bench-targets bench-baseline bench-failover bench-crowds bench-endurance bench-fleet bench-programs

# To measure another version with these three: AGAINST=--understudy=FILE
bench-machine: profile-check
	set -e; for program in threaded redis; do \
	machine="$(UNDERSTUDY) bench machine $(AGAINST) --program $$program --runs $(RUNS)"; \
	$$machine --rate 500,1000,2000,4000 --test steady,kill,drain --plot target/machine-$$program.svg; \
	$$machine --flush-time 1ms; \
	$$machine --test overload --duration 60s; done
	$(UNDERSTUDY) bench alone $(AGAINST) --heap 200M --test neighbours --runs $(RUNS)

bench-alone: packages build
	set -e; for setup in native protected; do \
	alone="$(UNDERSTUDY) bench alone $(AGAINST) --setup $$setup"; \
	$$alone --test steady,highest; \
	$$alone --connections 1000; \
	$$alone --test fill --heap 2G; \
	for program in forks select go node; do $$alone --program $$program; done; \
	for program in java java-pool java-selector; do \
	$$alone --program $$program --warm-up 10s; $$alone --program $$program --warm-up 10s --garbage 50M; done; done

bench-stock: packages build
	@scripts/install-packages scripts/packages-to-bench.txt
	$(UNDERSTUDY) bench stock $(AGAINST) --runs $(RUNS)
	$(UNDERSTUDY) bench stream $(AGAINST)

bench-targets: packages build
	$(FOR_EACH) $(UNDERSTUDY) bench targets --program $$program $(RUNS_OF) --plot target/latency-$$program.svg; done
	scripts/as-root cargo bench --locked -p sandbox -p kernel

# With whole pages, loading 1 GB into Redis takes many minutes.
bench-baseline: packages build
	scripts/baseline bench latency --program dispatch $(RUNS_OF)
	scripts/baseline bench latency --program redis --heap 200M $(RUNS_OF)

bench-failover: packages build
	$(FOR_EACH) $(UNDERSTUDY) bench failover --program $$program --runs $(RUNS); done
	$(UNDERSTUDY) bench routing --runs $(RUNS)
	$(UNDERSTUDY) bench routing --runs $(RUNS) --bgp
	$(UNDERSTUDY) bench sentinel --runs $(RUNS)

bench-crowds: packages build
	$(FOR_EACH) $(UNDERSTUDY) bench density --program $$program $(RUNS_OF); done
	$(FOR_EACH) $(UNDERSTUDY) bench neighbours --program $$program $(RUNS_OF); done

# A failover makes it fail.
bench-endurance: packages build
	$(FOR_EACH) $(UNDERSTUDY) bench latency --program $$program --heap 2G --duration 10m; done

bench-fleet: packages build
	$(UNDERSTUDY) bench gateways
	$(UNDERSTUDY) bench scale --nodes 30 --drained 2 --plot target/scale.svg

bench-programs: packages build
	$(UNDERSTUDY) bench latency --program java --duration 60s --native
	$(UNDERSTUDY) bench latency --program java --duration 60s
	$(UNDERSTUDY) bench latency --program threads --connections 64
	$(UNDERSTUDY) bench latency --program threads --connections 1000
	$(UNDERSTUDY) bench save --native
	$(UNDERSTUDY) bench save
	$(UNDERSTUDY) bench save --uncompressed

SEED = 1
FAULTS = 1000

.PHONY: campaign-full

# At the size and load of a real service, one round at a time.
campaign-full: packages build
	rm -rf target/campaign
	$(UNDERSTUDY) campaign --seed $(SEED) --faults $(FAULTS) --out target/campaign --faults-per-round 10 --parallel 1 \
		--heap 200M --rate 4000 --bursty --connections 64

campaign: packages build
	rm -rf target/campaign
	$(UNDERSTUDY) campaign --seed $(SEED) --faults $(FAULTS) --out target/campaign

.PHONY: fuzz licences

SECONDS = 900

fuzz: packages
	scripts/fuzz $(SECONDS)

# Of every crate that is linked, and where it comes from.
licences:
	@cargo deny --version >/dev/null 2>&1 || cargo install --locked cargo-deny
	cargo deny --locked check licenses sources bans

MIXES = usual one-disk old-and-empty old-disks slow-syncs recoveries lost-etcd repairs old-bytes lives
SIMULATE = target/simulation/simulator --from $(SEED)

simulate: packages
	@scripts/install-packages scripts/packages-to-profile.txt
	scripts/build-simulator $(MIXES)
	for mix in $(MIXES); do simulate="$(SIMULATE) --mix $$mix --seeds"; \
	$$simulate 100000 && $$simulate 15000 --replicas 5 && $$simulate 15000 --replicas changing || exit; done
	$(SIMULATE) --seeds 20000 --files
	$(SIMULATE) --seeds 20000 --loads
	cargo test --locked -p simulator --test model -- --ignored

soak: packages build
	scripts/as-root scripts/soak

conformance: packages build
	scripts/as-root tests/conformance/run cpython
	scripts/as-root tests/conformance/run libuv
	scripts/as-root tests/conformance/run libuv --i386
	scripts/as-root tests/conformance/run posix
	scripts/as-root tests/conformance/run posix --i386
	scripts/as-root tests/conformance/run redis

commands:
	UNDERSTUDY_UPDATE_DOCS=1 cargo test --locked --workspace --test documents -- the_list_of_commands

compatibility:
	UNDERSTUDY_UPDATE_DOCS=1 cargo test --locked -p understudy --test sandbox -- the_current_call_table

# Rewrites the stored state and messages of the newest versions. CONTRIBUTING.md says when that is right.
fixtures: packages
	scripts/as-root env UNDERSTUDY_REWRITE_FIXTURES=1 cargo test --locked --workspace --test cluster operating::fixtures

packages:
	@scripts/install-packages scripts/packages-to-build.txt scripts/packages.txt
