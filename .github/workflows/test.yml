name: test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.ref }}
  cancel-in-progress: true

jobs:
  # The tests make network namespaces and control groups, on Debian 12, with the runner's own kernel.
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 180
    container:
      image: rust:1.95.0-bookworm
      options: --privileged --cgroupns=host
    steps:
      - uses: actions/checkout@v4
      - run: make test
      - run: make doc
      - run: make licences
