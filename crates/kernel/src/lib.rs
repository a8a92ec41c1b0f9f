//! The library OS: tasks, memory, files, sockets and time as plain data.
