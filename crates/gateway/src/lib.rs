//! Forwards packets between clients and primaries, and fences old primaries.
