// The C library's functions for bytes, as the kernel gets them. They use no state, and only SSE2.

.text

// Copies rdx bytes from rsi to rdi, and returns. The two may overlap if rdi is the lower. Keeps rax and the stack.
.macro understudy_copy_upwards
    cmp     rdx, 16
    jb      3f
    movups  xmm1, [rsi + rdx - 16]
    cmp     rdx, 32
    ja      1f
    movups  xmm0, [rsi]
    movups  [rdi], xmm0
    movups  [rdi + rdx - 16], xmm1
    ret
1:  cmp     rdx, 1024
    jae     6f
    movups  xmm2, [rsi + rdx - 32]
    lea     r8, [rdx - 32]
    xor     ecx, ecx
2:  movups  xmm0, [rsi + rcx]
    movups  xmm3, [rsi + rcx + 16]
    movups  [rdi + rcx], xmm0
    movups  [rdi + rcx + 16], xmm3
    add     rcx, 32
    cmp     rcx, r8
    jb      2b
    movups  [rdi + rdx - 32], xmm2
    movups  [rdi + rdx - 16], xmm1
    ret
3:  cmp     edx, 8
    jb      4f
    mov     rcx, [rsi]
    mov     r8, [rsi + rdx - 8]
    mov     [rdi], rcx
    mov     [rdi + rdx - 8], r8
    ret
4:  cmp     edx, 4
    jb      5f
    mov     ecx, [rsi]
    mov     r8d, [rsi + rdx - 4]
    mov     [rdi], ecx
    mov     [rdi + rdx - 4], r8d
    ret
5:  test    edx, edx
    jz      7f
    mov     r9, rdx
    shr     r9, 1
    movzx   ecx, byte ptr [rsi]
    movzx   r8d, byte ptr [rsi + r9]
    movzx   esi, byte ptr [rsi + rdx - 1]
    mov     [rdi], cl
    mov     [rdi + r9], r8b
    mov     [rdi + rdx - 1], sil
    ret
6:  mov     rcx, rdx
    rep movsb
7:  ret
.endm

.macro understudy_function name
    .balign 32
    .globl  \name
    .hidden \name
\name:
.endm

understudy_function understudy_move
    mov     rax, rdi
    cmp     rdx, 32
    jbe     8f
    mov     rcx, rdi
    sub     rcx, rsi
    cmp     rcx, rdx
    jb      .Lmove_downwards
8:  understudy_copy_upwards
.Lmove_downwards:
    movups  xmm1, [rsi]
9:  movups  xmm0, [rsi + rdx - 16]
    movups  [rdi + rdx - 16], xmm0
    sub     rdx, 16
    cmp     rdx, 16
    ja      9b
    movups  [rdi], xmm1
    ret

// These two touch the program's memory. They return zero, or else the signal handler returns for them.
understudy_function understudy_guarded_copy
    xor     eax, eax
    understudy_copy_upwards

// Replaces the word at rdi with edx, if it is the one at rsi. Leaves at rsi what it was.
understudy_function understudy_guarded_exchange
    mov     eax, [rsi]
    lock cmpxchg [rdi], edx
    mov     [rsi], eax
    xor     eax, eax
.globl understudy_guarded_end
.hidden understudy_guarded_end
understudy_guarded_end:
    ret

understudy_function understudy_set
    mov     r8, rdi
    movzx   eax, sil
    cmp     rdx, 16
    jb      2f
    cmp     rdx, 1024
    jae     4f
    imul    eax, eax, 0x01010101
    movd    xmm0, eax
    pshufd  xmm0, xmm0, 0
1:  movups  [rdi + rdx - 16], xmm0
    sub     rdx, 16
    cmp     rdx, 16
    ja      1b
    movups  [rdi], xmm0
    jmp     5f
2:  test    edx, edx
    jz      5f
3:  mov     [rdi + rdx - 1], al
    dec     edx
    jnz     3b
    jmp     5f
4:  mov     rcx, rdx
    rep stosb
5:  mov     rax, r8
    ret

understudy_function understudy_compare
    xor     ecx, ecx
    jmp     2f
1:  movups  xmm0, [rdi + rcx]
    movups  xmm1, [rsi + rcx]
    pcmpeqb xmm0, xmm1
    pmovmskb eax, xmm0
    xor     eax, 0xffff
    jnz     4f
    mov     rcx, r8
2:  lea     r8, [rcx + 16]
    cmp     r8, rdx
    jbe     1b
    xor     eax, eax
3:  cmp     rcx, rdx
    jae     6f
    jmp     5f
4:  bsf     eax, eax
    add     rcx, rax
5:  movzx   eax, byte ptr [rdi + rcx]
    movzx   r8d, byte ptr [rsi + rcx]
    inc     rcx
    sub     eax, r8d
    jz      3b
6:  ret

understudy_function understudy_length
    mov     rax, -1
1:  inc     rax
    cmp     byte ptr [rdi + rax], 0
    jne     1b
    ret
