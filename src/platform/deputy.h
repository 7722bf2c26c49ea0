#pragma once

// System calls that can stick in the kernel, made by another process.
//
// The kernel gives up no request to a block device, and a process can neither die nor exec while a
// thread waits for one. So each calling thread has a *deputy*: a small process that shares our
// memory, has no file open between calls, and ends with its thread or once its last call returns.

#include <array>
#include <cstdint>
#include <span>

// glibc's clone, under the name that sanitizers leave alone: they take every clone for a fork.
extern "C" int plain_clone(int (*start)(void*), void* stack, int flags, void* argument,
                           ...) asm("__clone");

namespace tenure {

// Does syscall(number, file, arguments...). The thread must block all signals.
//
// If the machine has no room for another process, the thread makes the call itself.
long call_by_deputy(long number, int file, std::array<long, 4> arguments);

// Runs `calls` in the same way, and returns its result, or -1 if the deputy was killed. It may make
// only bare system calls, must close what it opens, and must not be built with a sanitizer's
// checks.
long run_by_deputy(long (*calls)(void*), void* argument);

// Whether a kill can end a pwrite's wait while the write goes on, as it can on NFS.
enum class WriteWait : uint8_t { kUnkillable, kKillable };

// A pwrite in the same way. `token` stays open for as long as the kernel has the write, whichever
// processes end first.
//
// It uses AIO if it can. With O_DSYNC, that sends a block device one write with FUA, where pwrite
// would add a flush. Linux sends a device one flush at a time, so a flush that took a hung path
// would hold up the writes on every other. If the wait is killable, only AIO keeps the token open,
// so without it the write fails with ENOBUFS.
long write_by_deputy(int file, std::span<const uint8_t> data, uint64_t offset, int token,
                     WriteWait wait = WriteWait::kUnkillable);

// Collects the deputies and other children that an exec has left. Call it before starting any.
void reap_inherited_children();

}  // namespace tenure
