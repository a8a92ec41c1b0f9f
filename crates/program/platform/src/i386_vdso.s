// The vDSO of 32-bit programs. It is assembled as data, and each of them gets a copy in its own memory.
// It is linked for the address at which it lies, since some old C libraries can't move one. Numbers in braces come from i386.rs.

.pushsection .rodata.understudy_i386_vdso, "a"

.balign 16
.globl understudy_i386_vdso
understudy_i386_vdso:
.Li386:
    .byte   0x7f, 'E', 'L', 'F', 1, 1, 1, 0
    .quad   0
    .short  3, 3                    // a shared object, for i386
    .long   1, {VDSO} + {CALL}, .Li386_segments - .Li386, 0, 0
    .short  52, 32, 3, 40, 0, 0

.macro understudy_i386_segment kind, start, end
    .long   \kind, \start - .Li386, {VDSO} + (\start - .Li386), {VDSO} + (\start - .Li386)
    .long   \end - \start, \end - \start, 4, 4
.endm
.Li386_segments:
    .long   1, 0, {VDSO}, {VDSO}, 4096, 4096, 5, 4096                       // PT_LOAD, readable and executable
    understudy_i386_segment 2, .Li386_dynamic, .Li386_versions              // PT_DYNAMIC
    understudy_i386_segment 0x6474e550, .Li386_frame_index, .Li386_frames   // PT_GNU_EH_FRAME
.Li386_dynamic:
    .long   4, {VDSO} + (.Li386_hash - .Li386)                      // DT_HASH
    .long   5, {VDSO} + (.Li386_names - .Li386)                     // DT_STRTAB
    .long   6, {VDSO} + (.Li386_symbols - .Li386)                   // DT_SYMTAB
    .long   10, .Li386_names_end - .Li386_names                     // DT_STRSZ
    .long   11, 16                                                  // DT_SYMENT
    .long   14, .Li386_soname - .Li386_names                        // DT_SONAME
    .long   0x6ffffff0, {VDSO} + (.Li386_symbol_versions - .Li386)  // DT_VERSYM
    .long   0x6ffffffc, {VDSO} + (.Li386_versions - .Li386)         // DT_VERDEF
    .long   0x6ffffffd, 3                                           // DT_VERDEFNUM
    .long   0, 0
.Li386_versions:
    .short  1, 1, 1, 1              // the object's own
    .long   0xfcef091, 20, 28, .Li386_soname - .Li386_names, 0
    .short  1, 0, 2, 1              // that of the clocks
    .long   0x3ae75f6, 20, 28, .Li386_version - .Li386_names, 0
    .short  1, 0, 3, 1              // that of the ways into the kernel
    .long   0x3ae75f5, 20, 0, .Li386_older_version - .Li386_names, 0

.macro understudy_i386_symbol name, code
    .long   \name - .Li386_names, {VDSO} + (\code - .Li386), 0
    .byte   0x12, 0                 // a global function
    .short  1
.endm
.Li386_symbols:
    .long   0, 0, 0, 0
    understudy_i386_symbol .Li386_name_call, .Li386_call
    understudy_i386_symbol .Li386_name_old_return, .Li386_old_return
    understudy_i386_symbol .Li386_name_return, .Li386_return
    understudy_i386_symbol .Li386_name_clock, .Li386_clock
    understudy_i386_symbol .Li386_name_wide_clock, .Li386_wide_clock
.Li386_hash:
    .long   1, 6, 1, 0, 2, 3, 4, 5, 0   // one bucket, whose chain holds every symbol
.Li386_symbol_versions:
    .short  0, 3, 3, 3, 2, 2

// A thread that is cancelled in a call is unwound through this code. Unwinders know the two returns by their bytes.
.Li386_frame_index:
    .byte   1, 0x1b, 0xff, 0xff     // a relative pointer to the frames, and no table of them
    .long   .Li386_frames - .
.Li386_frames:
    .long   16, 0
    .byte   1, 0, 1, 0x7c, 8        // version 1; data comes in steps of -4; register 8 is eip
    .byte   0x0c, 4, 4, 0x88, 1     // the frame is at esp + 4, with eip just below it
    .byte   0, 0
    .long   12, . - .Li386_frames, {VDSO} + {CALL}, .Li386_called + 1 - .Li386_call
    .long   20, . - .Li386_frames, {VDSO} + (.Li386_clock - .Li386), .Li386_clock_end - .Li386_clock
    .byte   0x40 + (.Li386_clock_pushed - .Li386_clock), 0x0e, 8, 0x83, 2       // ebx has been pushed
    .byte   0x40 + (.Li386_clock_end - 1 - .Li386_clock_pushed), 0x0e, 4        // and popped
    .long   0

.Li386_names:
    .byte   0
.Li386_soname:          .asciz "linux-gate.so.1"
.Li386_version:         .asciz "LINUX_2.6"
.Li386_older_version:   .asciz "LINUX_2.5"
.Li386_name_call:       .asciz "__kernel_vsyscall"
.Li386_name_old_return: .asciz "__kernel_sigreturn"
.Li386_name_return:     .asciz "__kernel_rt_sigreturn"
.Li386_name_clock:      .asciz "__vdso_clock_gettime"
.Li386_name_wide_clock: .asciz "__vdso_clock_gettime64"
.Li386_names_end:

.code32
.org .Li386 + {CALL}
.Li386_call:
    .byte   0xea                    // a far jump
    .long   {VDSO} + {GATE}
    .short  {WIDE_CODE_SEGMENT}
.org .Li386 + {CALL_BY_TRAP}
    int     0x80
.Li386_called:
    ret

// The kernel has left its address in r14, which 32-bit code can't touch.
.code64
.org .Li386 + {GATE}, 0xcc
    mov     r13d, {VDSO} + {CALL_BY_TRAP} + 2
    jmp     r14

.code32
.org .Li386 + {OLD_SIGNAL_RETURN}, 0xcc
.Li386_old_return:
    pop     eax
    mov     eax, 119
    int     0x80
.org .Li386 + {SIGNAL_RETURN}, 0xcc
.Li386_return:
    mov     eax, 173
    int     0x80

// For runtimes that make their other calls by `int 0x80`, as Go's does.
.Li386_clock:
    mov     eax, 265
    jmp     .Li386_any_clock
.Li386_wide_clock:
    mov     eax, 403
.Li386_any_clock:
    push    ebx
.Li386_clock_pushed:
    mov     ebx, [esp + 8]
    mov     ecx, [esp + 12]
    call    .Li386_call
    pop     ebx
    ret
.Li386_clock_end:
.code64
.org .Li386 + {SIZE}

.popsection
