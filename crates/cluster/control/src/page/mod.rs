//! The web page's files, which control daemons serve, and the command that lets a browser in.

/// Each with its name, type and contents.
pub const PAGE_FILES: [(&str, &str, &str); 6] = [
    ("", "text/html; charset=utf-8", include_str!("index.html")),
    ("service", "text/html; charset=utf-8", include_str!("service.html")),
    ("style.css", "text/css", include_str!("style.css")),
    ("elements.js", "text/javascript", include_str!("elements.js")),
    ("script.js", "text/javascript", include_str!("script.js")),
    ("service.js", "text/javascript", include_str!("service.js")),
];
