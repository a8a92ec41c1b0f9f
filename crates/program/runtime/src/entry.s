// From the program into the kernel, and back. rbx holds the carrier. Numbers in braces come from entry.rs.

.text

// Applies a macro to each register that has no special treatment, and to its place in `Registers`.
.macro understudy_each_register do
    \do r8, 0
    \do r9, 1
    \do r10, 2
    \do r12, 4
    \do r13, 5
    \do r14, 6
    \do r15, 7
    \do rdi, 8
    \do rsi, 9
    \do rbp, 10
    \do rdx, 12
    \do rax, 13
    \do rcx, 14
.endm
.set .Lr11, {REGISTERS} + 3 * 8
.set .Lrbx, {REGISTERS} + 11 * 8
.set .Lrsp, {REGISTERS} + 15 * 8
.set .Lrip, {REGISTERS} + 16 * 8
.set .Lrflags, {REGISTERS} + 17 * 8
.set .Lfs_base, {REGISTERS} + 18 * 8
.set .Lgs_base, {REGISTERS} + 19 * 8
.set .Lsegments_of_thread, {REGISTERS} + 20 * 8

.macro understudy_save register, place
    mov     [r11 + {REGISTERS} + \place * 8], \register
.endm
.macro understudy_load register, place
    mov     \register, [rbx + {REGISTERS} + \place * 8]
.endm
.macro understudy_label name
    .globl  \name
    .hidden \name
\name:
.endm

// Takes the right to the heap and the stack, if there is a protection key. Then r9 is the place of those rights in an
// XSAVE area, and r10 has the old ones. Otherwise r9 is zero. It changes rax, rcx and r11 too, and no flag.
.set .Lkey_rights_bit, 9
.set .Lparts_in_use, 512
.macro understudy_open_heap
    movabs  r9, {PLACE_OF_KEY_RIGHTS}
    mov     r9d, [r9]
    mov     ecx, r9d
    jrcxz   9f
    mov     r11, rdx
    mov     ecx, 0
    rdpkru
    mov     r10d, eax
    mov     eax, {KERNEL_KEY_RIGHTS}
    wrpkru
    mov     rdx, r11
9:
.endm

understudy_label understudy_carrier_starts
    understudy_open_heap
    mov     rbx, rdi
    mov     [rsp + {ABOVE_STACK} - 8], rbx
    mov     rsi, rsp
    call    {carrier_starts}
    jmp     understudy_leave

// The handler of every signal, on the carrier's stack. The kernel itself may be what it has interrupted.
understudy_label understudy_signal_handler
    understudy_open_heap
    pushfq
    and     qword ptr [rsp], {UNRESTORED_FLAGS}
    popfq
    mov     rbx, rsp
    or      rbx, {STACK_SLOT} - 1
    mov     rbx, [rbx - 7]
    mov     rdi, rbx
    push    rbx
    call    {on_signal}
    pop     rbx
    test    al, al
    jnz     1f
    ret
1:  mov     rsp, [rbx + {STACK_TOP}]
    mov     rdi, rbx
    call    {enter}
    jmp     understudy_leave

// Saves a thread that has jumped into the kernel, but for its bases, and goes to the kernel's stack. r11 holds the carrier.
.macro understudy_save_thread return_address
    mov     [r11 + .Lrsp], rsp
    mov     rsp, [r11 + {STACK_TOP}]
    understudy_each_register understudy_save
    mov     [r11 + .Lrbx], rbx
    mov     rbx, r11
    mov     [rbx + .Lrip], \return_address
    understudy_open_heap
    pushfq
    pop     rax
    mov     [rbx + .Lrflags], rax
    mov     [rbx + .Lr11], rax
    test    eax, {UNUSUAL_FLAGS}
    jz      1f
    push    {PLAIN_FLAGS}
    popfq
1:  mov     rcx, [rbx + {FLOATS}]
    mov     eax, [rip + {XSAVE_MASK}]
    xor     edx, edx
    xsave64 [rcx]               // with `xsaveopt`, some processors mark a part as saved that they have not written
    test    r9d, r9d
    jz      1f
    mov     [rcx + r9], r10d
1:  ldmxcsr [rip + .Lplain_mxcsr]
    mov     rdi, rbx
.endm

// A 32-bit thread comes here from its vDSO or a patched call site: r13 holds where it goes on, and r15 the carrier.
.balign 32
understudy_label understudy_i386_entry
    mov     r11, r15
    understudy_save_thread r13
    call    {enter_by_far_jump}
    jmp     understudy_leave

// A patched call site comes here as if by `syscall`: rcx holds where it goes on, and r11 is free.
.balign 32
understudy_label understudy_call_entry
    mov     r11, gs:[{OWN_ADDRESS}]
    understudy_save_thread rcx
    rdfsbase rax
    mov     [rbx + .Lfs_base], rax
    mov     qword ptr [rbx + .Lgs_base], 0
    call    {enter_by_call}

.macro understudy_return_as_from_interrupt code_segment, stack_segment
    lea     rsp, [rbx + {END_OF_RETURN_FRAME}]
    push    \stack_segment
    push    qword ptr [rbx + .Lrsp]
    push    qword ptr [rbx + .Lrflags]
    push    \code_segment
    push    qword ptr [rbx + .Lrip]
    mov     rbx, [rbx + .Lrbx]
    iretq
.endm

// Everything that is needed to run the thread is in the carrier, so a kick can start this over.
// It doesn't use the kernel's stack, which the thread's rights may not reach.
understudy_label understudy_leave
    mov     rax, [rbx + {ATTENTION}]
    mov     eax, [rax]
    or      eax, [rbx + {IS_KICKED}]
    jnz     understudy_turn_back
    mov     rcx, [rbx + {FLOATS}]
    mov     eax, [rip + {XSAVE_MASK}]
    xor     edx, edx
    movabs  r9, {PLACE_OF_KEY_RIGHTS}
    mov     r9d, [r9]
    test    r9d, r9d
    jnz     3f
    xrstor64 [rcx]
    jmp     4f
    // The area is in the heap, and `xrstor` may load a part, fault on the next page, and start again.
3:  btr     eax, .Lkey_rights_bit
    xrstor64 [rcx]
    xor     eax, eax
    bt      dword ptr [rcx + .Lparts_in_use], .Lkey_rights_bit
    cmovc   eax, [rcx + r9]
    xor     ecx, ecx
    wrpkru
4:  mov     rax, [rbx + .Lfs_base]
    wrfsbase rax
    mov     rcx, [rbx + {GS_BASE_ON_HOST}]
    rdgsbase rax
    cmp     rax, rcx
    je      1f
    wrgsbase rcx
1:  understudy_each_register understudy_load
    cmp     word ptr [rbx + .Lsegments_of_thread + {OFFSET_OF_CS}], 0
    jne     5f
    mov     r11, [rbx + .Lr11]
    cmp     rcx, [rbx + .Lrip]
    jne     2f
    test    dword ptr [rbx + .Lrflags], {UNUSUAL_FLAGS}
    jnz     2f
    lea     rsp, [rbx + .Lrflags]
    popfq
    mov     rsp, [rbx + .Lrsp]
    mov     rbx, [rbx + .Lrbx]
    jmp     rcx
2:  understudy_return_as_from_interrupt {CODE_SEGMENT}, {STACK_SEGMENT}
5:  lea     r14, [rip + understudy_i386_entry]
    mov     r15, rbx
    movzx   r13d, word ptr [rbx + .Lsegments_of_thread + {OFFSET_OF_SS}]
    cmp     r13d, {STACK_SEGMENT}
    jne     6f
    test    dword ptr [rbx + .Lrflags], {UNUSUAL_FLAGS}
    jnz     6f
    lea     rsp, [rbx + .Lrflags]
    popfq
    mov     rsp, [rbx + .Lrsp]
    mov     rbx, [rbx + .Lrbx]
    .byte   0x41, 0xff, 0xaf        // a far jump through [r15 + FAR_POINTER], which has an address of 32 bits
    .long   {FAR_POINTER}
6:  understudy_return_as_from_interrupt {CODE_SEGMENT_OF_I386}, r13

understudy_label understudy_turn_back
    understudy_open_heap
    mov     rsp, [rbx + {STACK_TOP}]
    ldmxcsr [rip + .Lplain_mxcsr]
    mov     rdi, rbx
    call    {enter_by_kick}
    jmp     understudy_leave

.balign 4
.Lplain_mxcsr:
    .long   0x1f80
