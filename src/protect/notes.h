#pragma once

// What the daemon, udev and libvirt tell each other about protected devices. It is a folder beside
// the daemon's socket, and so lasts until the host boots, as the flags do.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "images/location.h"
#include "platform/file_descriptor.h"

namespace tenure::protect {

// From the settings.
struct Rules {
  std::vector<std::string> patterns;
  std::vector<std::string> lock_disks;

  bool operator==(const Rules&) const = default;
};

// A word that somebody may have a device open for writing.
struct Permit {
  enum class Kind : char {
    kLease = 'l',    // This host holds a lease under which it may be written.
    kOpening = 'o',  // That process must open it for writing before it has the lease.
    kWaiting = 'w',  // It has, and writes nothing until it has the lease. The flag may be set.
    kClosing = 'c',  // Its lease is ending. Whoever has it open by now is to be refused.
  };

  BlockDevice device;
  Kind kind = Kind::kLease;
  pid_t process = 0;
  std::string identity;  // As in identity_of. The notes fill it in.
};

class Notes {
 public:
  explicit Notes(const std::string& socket);

  // False on a host that has protected nothing since it booted.
  bool exist() const;
  Result<> create() const;

  // The daemon's. Unset if none has noted any.
  std::optional<Rules> rules() const;
  Result<> set_rules(const Rules& rules) const;

  // It deletes those of processes that have ended.
  std::vector<Permit> permits() const;
  Result<> add(const Permit& permit) const;
  void remove(const Permit& permit) const;
  // Turns the permit of that device's lease into a kClosing.
  void begin_closing(const BlockDevice& device) const;

  enum class Set {
    kProtected,  // Their flags are Tenure's to change.
    kUnsettled,  // They will need their flags once a writer has gone.
  };
  bool has(Set set, const BlockDevice& device) const;
  Result<> put(Set set, const BlockDevice& device, bool is_in) const;
  // It drops those that have been removed from this host.
  std::vector<BlockDevice> all_in(Set set) const;

  // Whoever reads the notes on a family, and then changes its flags, holds this. It blocks.
  Result<FileDescriptor> lock(dev_t first_of_family) const;

 private:
  std::filesystem::path folder_of(Set set) const;
  std::filesystem::path file_of(const Permit& permit) const;

  std::filesystem::path folder_;
};

}  // namespace tenure::protect
