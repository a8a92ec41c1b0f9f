SECTIONS {
    .text.hot_kernel : { *.kernel-*(.text.hot.*) *.runtime-*(.text.hot.*) *.tcp-*(.text.hot.*) *.state-*(.text.hot.*) }
} INSERT AFTER .text;
