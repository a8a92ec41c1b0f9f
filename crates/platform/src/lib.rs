//! Empty host processes that run a program and trap what it does.
