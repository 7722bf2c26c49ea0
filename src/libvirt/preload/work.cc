// Follows what each thread of libvirtd is doing, and passes that on to the programs that it runs.

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <optional>
#include <vector>

#include "libvirt/permit_request.h"
#include "libvirt/preload/calls.h"
#include "libvirt/preload/restores.h"

namespace tenure::libvirt {
namespace {

using namespace std::string_view_literals;

// From libvirt's domain_conf.h and virdomainjob.h.
struct Definition {
  int hypervisor;
  int id;
  std::array<unsigned char, 16> uuid;
};
constexpr int kMigrationIn = 2;

// These open a whole device for writing to list or add a part, while guests use the other parts. So
// their commands are guarded, in pools.cc and volumes.cc.
constexpr std::array kManagersOfParts{"dmsetup"sv, "lvm"sv, "mount"sv,
                                      "parted"sv,  "zfs"sv, "zpool"sv};

std::string uuid_of(void* guest) {
  std::array<char, 37> text{};
  const auto* const definition = call<Definition*>("virDomainObjGetOneDef", guest, 0U);
  if (definition != nullptr) call<char*>("virUUIDFormat", definition->uuid.data(), text.data());
  return text.data();
}

// A hook is the operator's program. libvirt's own helpers write only to descriptors that it gave.
// virt-aa-helper writes no image, and its AppArmor profile would not let it read this library.
bool gets_this_library(const std::string& program) {
  std::error_code missing;
  const std::string name = std::filesystem::canonical(program, missing).filename();
  return !missing && program.find("/libvirt/hooks/") == std::string::npos &&
         !name.starts_with("libvirt_") && name != "virt-aa-helper" &&
         std::ranges::count(kManagersOfParts, name) == 0;
}

// Empty unless those are swtpm_setup's arguments.
std::string tpm_state_in(char* const* words) {
  for (; words[0] != nullptr && words[1] != nullptr; ++words) {
    if (words[0] != "--tpm-state"sv) continue;
    const std::string state = words[1];
    const size_t scheme = state.find("://");
    return scheme == std::string::npos ? state : state.substr(scheme + 3);
  }
  return "";
}

// AppArmor and SELinux drop LD_PRELOAD as a program leaves libvirtd's confinement. So env leaves
// it, and then sets the variable.
int run(const char* program, char* const* words, char* const* environment) {
  if (!is_libvirtd() || !needs_permits()) return call("execve", program, words, environment);
  // swtpm_setup waits for ever if the swtpm that it starts is refused the state. So it gets the
  // lease first, and keeps it.
  std::optional<Permit> permit;
  if (const std::string state = tpm_state_in(words); !state.empty())
    permit.emplace(kChange, state).pass_on();
  if (std::filesystem::path(program).filename() == "mount") permit.emplace(kMount, program);
  if (permit && !permit->refusal().empty()) {
    work().refusal = kRefusal + permit->refusal();
    errno = EBUSY;
    return -1;
  }
  if (!gets_this_library(program)) return call("execve", program, words, environment);
  const std::string preload = "LD_PRELOAD=" + this_library();
  const std::string permits = permits_variable();
  std::vector<const char*> all{"/usr/bin/env", preload.c_str(), permits.c_str(), program};
  for (char* const* word = words + 1; *word != nullptr; ++word) all.push_back(*word);
  all.push_back(nullptr);
  return call("execve", all[0], all.data(), environment);
}

// NOLINTBEGIN(readability-identifier-naming,google-runtime-int): they are private to libvirt.
namespace typed {

int virDomainObjBeginJob(void* guest, int job) {
  begin_work(uuid_of(guest));
  return call(__func__, guest, job);
}

int virDomainObjBeginAsyncJob(void* guest, int job, int operation, unsigned long flags) {
  begin_work(uuid_of(guest), job == kMigrationIn);
  return call(__func__, guest, job, operation, flags);
}

}  // namespace typed
// NOLINTEND(readability-identifier-naming,google-runtime-int)

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-identifier-naming)
ONLY_WHERE_QUALIFIED(virDomainObjBeginJob)
ONLY_WHERE_QUALIFIED(virDomainObjBeginAsyncJob)
// NOLINTEND(readability-identifier-naming)

// NOLINTBEGIN(readability-*,google-runtime-int): they are the C library's, and private to libvirt.
extern "C" {

int execve(const char* program, char* const* words, char* const* environment) noexcept {
  return run(program, words, environment);
}

int execv(const char* program, char* const* words) noexcept { return run(program, words, environ); }

Word virStateInitialize(ANY_ARGUMENTS) {
  learn_standing();
  start_permits();
  return call<Word>(__func__, THE_SAME_ARGUMENTS);
}

// Each request of a client begins so.
Word virThreadJobSet(ANY_ARGUMENTS) {
  begin_work();
  begin_request(reinterpret_cast<const char*>(a));  // NOLINT(performance-no-int-to-ptr)
  forget_save();
  return call<Word>(__func__, THE_SAME_ARGUMENTS);
}
}
// NOLINTEND(readability-*,google-runtime-int)
