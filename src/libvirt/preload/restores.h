#pragma once

// The lock driver must see which file a guest is restored from, in the child that is to become
// QEMU. Up to libvirt 11.3 at least, that child inherits the file. In 12.9 QEMU is sent it later.
// But the child is a copy of the thread that opened the file, so that thread keeps it in mind.

namespace tenure::libvirt {

// This thread has just opened that to read it.
void remember_if_save(const char* path, int file);
// The thread has begun another request.
void forget_save();

}  // namespace tenure::libvirt
