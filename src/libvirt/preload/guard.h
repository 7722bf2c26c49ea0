#pragma once

#include <sys/types.h>

#include <string>

namespace tenure::libvirt {

std::string this_library();

// Starts tenure-libvirt-guard, with `channel` as its input and output. Returns 0 or an error
// number.
int spawn_guard(pid_t& pid, const char* kind, const char* subject, int channel);

// Runs tenure-libvirt-guard for the length of one call.
class Guard {
 public:
  // Returns once the call may go ahead, or is refused.
  Guard(const char* kind, const char* subject, const std::string& text);
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;
  ~Guard();

  // Empty if the call may go ahead.
  const std::string& refusal() const { return refusal_; }
  // Only a guard of the kind "change" may be told.
  void note_failure() { outcome_ = "failed"; }

 private:
  int channel_ = -1;
  pid_t pid_ = 0;
  std::string refusal_;
  std::string outcome_;
};

}  // namespace tenure::libvirt
