// The code that a host process holds besides the program and the kernel. It is assembled as data, and copied there.
// Numbers in braces come from stub.rs.

.pushsection .rodata.understudy_stub, "a"

// ---- The stub: one page, in every host process --------------------------------------------------

.balign 16
.globl understudy_stub
understudy_stub:

// The kernel's five ways to the host. Each is a function.
.Lask:
    mov     eax, {WAIT}
    syscall
.Lasked:
    ret

.Lfutex:
    xor     r10d, r10d              // no timeout
    mov     eax, {SYS_FUTEX}
    syscall
.Lfutex_called:
    ret

.Lcpu_time:
    mov     rsi, rdi
    mov     edi, {CLOCK_OF_THREAD}
    mov     eax, {SYS_CLOCK_GETTIME}
    syscall
.Lcpu_time_read:
    ret

// The host offers this only as a 32-bit call.
.Lset_segment:
    push    rbx
    mov     ebx, edi
    mov     eax, {SET_THREAD_AREA}
    int     0x80
.Lsegment_set:
    pop     rbx
    ret

.Lreturn:
    mov     eax, {SYS_RT_SIGRETURN}
    syscall
.Lreturned:
    ud2

// The control thread: it reports a result, and makes the next call on the board. It has no stack,
// takes no signals and reads only the board, so nothing that the program does can steer it.
.Lcontrol:
    mov     rdi, rax
    mov     eax, {WAIT}
    syscall
.Lcontrol_waits:
    test    rax, rax
    jnz     .Lorphaned
    movabs  rbx, {BOARD_CALL}
    mov     rax, [rbx]
    mov     rdi, [rbx + 8]
    mov     rsi, [rbx + 16]
    mov     rdx, [rbx + 24]
    mov     r10, [rbx + 32]
    mov     r8, [rbx + 40]
    mov     r9, [rbx + 48]
    syscall
.Lcontrol_calls:
    test    rsp, rsp                // only a new carrier has a stack
    jz      .Lcontrol
    jmp     .Lreturn                // from a frame that the supervisor made

// A wait fails when the supervisor is gone.
.Lorphaned:
    mov     edi, 1
    mov     eax, {SYS_EXIT_GROUP}
    syscall
.Lexited:
    ud2
.Lstub_end:

// ---- The vDSO: a shared object of one page ------------------------------------------------------

.balign 16
.Lvdso:
    .byte   0x7f, 'E', 'L', 'F', 2, 1, 1, 0
    .quad   0
    .short  3, 62                   // a shared object, for x86-64
    .long   1
    .quad   0, .Lsegments - .Lvdso, 0
    .long   0
    .short  64, 56, 2, 64, 0, 0
.Lsegments:
    .long   1, 5                    // PT_LOAD, readable and executable
    .quad   0, 0, 0, 4096, 4096, 4096
    .long   2, 4                    // PT_DYNAMIC, readable
    .quad   .Ldynamic - .Lvdso, .Ldynamic - .Lvdso, .Ldynamic - .Lvdso
    .quad   .Lversions - .Ldynamic, .Lversions - .Ldynamic, 8
.Ldynamic:
    .quad   4, .Lhash - .Lvdso                  // DT_HASH
    .quad   5, .Lnames - .Lvdso                 // DT_STRTAB
    .quad   6, .Lsymbols - .Lvdso               // DT_SYMTAB
    .quad   10, .Lnames_end - .Lnames           // DT_STRSZ
    .quad   11, 24                              // DT_SYMENT
    .quad   14, .Lsoname - .Lnames              // DT_SONAME
    .quad   0x6ffffff0, .Lsymbol_versions - .Lvdso  // DT_VERSYM
    .quad   0x6ffffffc, .Lversions - .Lvdso     // DT_VERDEF
    .quad   0x6ffffffd, 2                       // DT_VERDEFNUM
    .quad   0, 0
// Go's runtime reads the versions without checking that there are any.
.Lversions:
    .short  1, 1, 1, 1              // the object's own
    .long   0xdeebfa1, 20, 28, .Lsoname - .Lnames, 0
    .short  1, 0, 2, 1              // that of every symbol
    .long   0x3ae75f6, 20, 0, .Lversion - .Lnames, 0
.Lsymbol_versions:
    .short  0, 2, 2, 2, 2, 2, 2, 2, 2
.Lnames:
    .byte   0
.Lsoname:               .asciz "linux-vdso.so.1"
.Lversion:              .asciz "LINUX_2.6"
.Lname_clock_gettime:   .asciz "__vdso_clock_gettime"
.Lname_gettimeofday:    .asciz "__vdso_gettimeofday"
.Lname_time:            .asciz "__vdso_time"
.Lname_getcpu:          .asciz "__vdso_getcpu"
.Lnames_end:

// Saved programs hold addresses of this code, so none of it may move.
.org .Lvdso + 656

// Reads the service's clock: seconds in rax and nanoseconds in rdx. r8 is all ones for the wall clock,
// and zero for the monotonic one. Keeps rdi and rsi.
//
// The offset from the host's clock is read before and after. If the thread moved to another machine in
// between, the two differ, and the host's reading is thrown away.
.Lnow:
    push    rdi
    push    rsi
    sub     rsp, 16
    movabs  r9, {BOARD_MONOTONIC}
.Lclock_retry:
    mov     r10, [r9]
    mov     qword ptr [rsp], 0      // the host can't write to a page that is not open, so open it
    mov     qword ptr [rsp + 8], 0
    mov     edi, {CLOCK_MONOTONIC}
    mov     rsi, rsp
    mov     eax, {SYS_CLOCK_GETTIME}
    syscall
.Lclock_read:
    test    rax, rax
    jnz     .Lclock_retry
    cmp     r10, [r9]
    jne     .Lclock_retry
    imul    rax, [rsp], 1000000000
    add     rax, [rsp + 8]
    add     rax, r10
    and     r8, [r9 + {WALL_AFTER_MONOTONIC}]
    add     rax, r8
    xor     edx, edx
    mov     ecx, 1000000000
    div     rcx
    add     rsp, 16
    pop     rsi
    pop     rdi
    ret

.Lclock_gettime:
    cmp     edi, 7
    ja      2f
    mov     eax, 0xf3               // every clock up to CLOCK_BOOTTIME but the two of CPU time
    bt      eax, edi
    jnc     2f
    mov     eax, 0x21               // CLOCK_REALTIME and CLOCK_REALTIME_COARSE
    bt      eax, edi
    sbb     r8, r8
    call    .Lnow
    mov     [rsi], rax
    mov     [rsi + 8], rdx
    xor     eax, eax
    ret
2:  mov     eax, {SYS_CLOCK_GETTIME}
    syscall                         // trapped, like any call of the program
    ret

.Lgettimeofday:
    test    rdi, rdi
    jz      3f
    mov     r8, -1
    call    .Lnow
    mov     [rdi], rax
    mov     eax, edx
    xor     edx, edx
    mov     ecx, 1000
    div     ecx
    mov     [rdi + 8], rax
3:  test    rsi, rsi
    jz      4f
    mov     qword ptr [rsi], 0
4:  xor     eax, eax
    ret

.Ltime:
    mov     r8, -1
    call    .Lnow
    test    rdi, rdi
    jz      5f
    mov     [rdi], rax
5:  ret

.Lgetcpu:
    xor     eax, eax
    test    rdi, rdi
    jz      6f
    mov     [rdi], eax
6:  test    rsi, rsi
    jz      7f
    mov     [rsi], eax
7:  ret

.macro understudy_symbol name, code
    .long   \name - .Lnames
    .byte   0x12, 0                 // a global function
    .short  1
    .quad   \code - .Lvdso, 0
.endm

.balign 8
.Lsymbols:
    .quad   0, 0, 0
// Older C libraries look for the names without their prefix.
.irp skipped, 0, 7
    understudy_symbol .Lname_clock_gettime+\skipped, .Lclock_gettime
    understudy_symbol .Lname_gettimeofday+\skipped, .Lgettimeofday
    understudy_symbol .Lname_time+\skipped, .Ltime
    understudy_symbol .Lname_getcpu+\skipped, .Lgetcpu
.endr
.Lhash:
    .long   1, 9, 1, 0, 2, 3, 4, 5, 6, 7, 8, 0  // one bucket, whose chain holds every symbol
.Lvdso_end:

// ---- Boot: runs the template's script, and becomes its control thread ---------------------------

.Lboot:
    xor     esp, esp
    mov     ebx, {BOOT_SCRIPT}
8:  mov     rax, [rbx + 8]
    test    rax, rax
    js      9f
    mov     rdi, [rbx + 16]
    mov     rsi, [rbx + 24]
    mov     rdx, [rbx + 32]
    mov     r10, [rbx + 40]
    mov     r8, [rbx + 48]
    mov     r9, [rbx + 56]
    syscall
    add     rbx, 64
    test    rax, rax
    jns     8b
    mov     rbp, rax                // print the number of the step that failed, and exit with its errno
    mov     edi, 1
    lea     rsi, [rbx - 64]
    mov     edx, 1
    mov     eax, {SYS_WRITE}
    syscall
    mov     rdi, rbp
    neg     rdi
    mov     eax, {SYS_EXIT_GROUP}
    syscall
9:  jmp     qword ptr [rbx + 16]
.Lboot_end:

// ---- Where everything is: `struct Labels` in stub.rs ---------------------------------------------

.balign 8
.globl understudy_stub_labels
understudy_stub_labels:
    .quad   .Lstub_end - understudy_stub
    .quad   .Lvdso - understudy_stub, .Lvdso_end - understudy_stub
    .quad   .Lboot - understudy_stub, .Lboot_end - understudy_stub
    .quad   {STUB} + (.Lask - understudy_stub)
    .quad   {STUB} + (.Lfutex - understudy_stub)
    .quad   {STUB} + (.Lcpu_time - understudy_stub)
    .quad   {STUB} + (.Lset_segment - understudy_stub)
    .quad   {STUB} + (.Lreturn - understudy_stub)
    .quad   {STUB} + (.Lorphaned - understudy_stub)
    .quad   {STUB} + (.Lcontrol - understudy_stub)
    .quad   {VDSO} + (.Lclock_gettime - .Lvdso)
    .quad   {VDSO} + (.Lgettimeofday - .Lvdso)
    .quad   {VDSO} + (.Ltime - .Lvdso)
    .quad   {VDSO} + (.Lgetcpu - .Lvdso)
    .quad   {VDSO} + (.Lclock_retry - .Lvdso)
    .quad   {STUB} + (.Lasked - understudy_stub)
    .quad   {STUB} + (.Lfutex_called - understudy_stub)
    .quad   {STUB} + (.Lcpu_time_read - understudy_stub)
    .quad   {STUB} + (.Lsegment_set - understudy_stub)
    .quad   {STUB} + (.Lreturned - understudy_stub)
    .quad   {STUB} + (.Lcontrol_waits - understudy_stub)
    .quad   {STUB} + (.Lcontrol_calls - understudy_stub)
    .quad   {STUB} + (.Lexited - understudy_stub)
    .quad   {VDSO} + (.Lclock_read - .Lvdso)

.popsection
