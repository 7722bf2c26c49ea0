# A boot sector that writes sector 1 of its first disk for ever, about 18 times a second.
.code16
.globl _start
_start:
    xor %ax, %ax
    mov %ax, %es
    sti
again:
    mov $0x0301, %ax  # Write one sector
    mov $0x7c00, %bx  # from here
    mov $0x0002, %cx  # to the second sector
    mov $0x0080, %dx  # of the first disk.
    int $0x13
    hlt
    jmp again
.org 510
.word 0xaa55
