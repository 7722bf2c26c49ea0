#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "platform/file_descriptor.h"

namespace tenure::libvirt {

// What a thread of libvirtd is doing. The programs that it starts inherit this.
struct Work {
  std::string call;      // Unique on this host.
  std::string guest;     // A UUID, or empty.
  bool arrives = false;  // That guest is migrating to this host.
  std::string refusal;   // The call's latest.
};
Work& work();
void begin_work(std::string guest = "", bool arrives = false);

// In libvirtd, before its drivers start. Its own logs and sockets come earlier, and need no permit.
void start_permits();

// False for a process that has left libvirtd's group, as a guest's QEMU and its companions do.
bool needs_permits();
// Whether this is libvirtd, or a copy of it that has not become another program.
bool is_libvirtd();
// "NAME=VALUE", for a program that is to ask for permits on behalf of this thread's call.
std::string permits_variable();

// While it lasts, the call has the leases for that: see permit_request.h. They stay held for as
// long as libvirtd or one of its programs has the file open for writing.
class Permit {
 public:
  Permit(std::string_view kind, const std::string& subject, const std::string& text = "");
  Permit(const Permit&) = delete;
  Permit& operator=(const Permit&) = delete;
  ~Permit();

  // Empty if the call may go ahead.
  const std::string& refusal() const { return refusal_; }
  // For a process that is about to exec. The permit then lasts until that program ends.
  void pass_on() const;

 private:
  FileDescriptor channel_;
  std::string refusal_;
};

}  // namespace tenure::libvirt
