#pragma once

// Why this host was reset. The feeder and the daemon each keep a note on a local disk, one for each
// boot, of what would explain a reset if it came now. Safety never depends on a note.

#include <ctime>
#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"

namespace tenure {

enum class Author { kFeeder, kDaemon };

enum class Cause {
  kNone,
  // The feeder's:
  kArmed,
  kNoRenewal,
  kDaemonGone,
  kDeviceFailed,
  kSuspended,
  kTest,
  // The daemon's:
  kDisks,
  kFeederGone,
  kVerdict,
  kOrder,
};

struct ResetNote {
  Cause cause = Cause::kNone;
  std::string detail;

  bool operator==(const ResetNote&) const = default;
};

struct Reset {
  std::string sentence;    // When and why.
  bool last_boot = false;  // No boot since then has used the watchdog, but for this one.
  bool test = false;
};

// Each call waits for the local disk.
class Notes {
 public:
  static constexpr size_t kMostBoots = 32;

  explicit Notes(const std::filesystem::path& state_dir, std::string boot_id = this_boot())
      : folder_(state_dir / "boots"), boot_id_(std::move(boot_id)) {}

  static std::string this_boot();

  // Durably replaces this boot's note by that author. A long detail is cut short.
  Result<> write(Author author, const ResetNote& note, std::time_t now) const;
  // The latest of the earlier boots that ended with the watchdog armed.
  std::optional<Reset> last_reset() const;
  // Keeps the latest kMostBoots.
  void prune() const;

 private:
  std::filesystem::path folder_;
  std::string boot_id_;
};

}  // namespace tenure
