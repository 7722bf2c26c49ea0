#pragma once

// The options that `tenure format` and `tenure maintain` share.

#include <CLI/App.hpp>
#include <optional>
#include <string>

#include "cli/command.h"
#include "config/option.h"
#include "protocol/layout/header.h"
#include "protocol/timers.h"
#include "protocol/types.h"

namespace tenure::cli {

// `shown` stands for its value in the help.
template <typename Hosts>
void add_hosts_option(CLI::App& command, Hosts& hosts, const std::string& shown) {
  command.add_option("--hosts", hosts, "The most hosts that run at once")
      ->transform(decimal())
      ->check(CLI::Range(HostId{1}, kMaxHosts))
      ->option_text(shown);
}

inline CLI::Option* add_ids_option(CLI::App& command, HostId& ids) {
  return command
      .add_option("--ids", ids, "Take spare host IDs to grow into, up to this many in all")
      ->transform(decimal())
      ->check(CLI::Range(HostId{1}, kMaxHostIds))
      ->option_text(fmt::format("N={}", ids));
}

// Lets hosts use files, NBD exports and logical volumes. It is off because a host cannot tell
// those from their snapshots, on which two hosts can hold one lease. Give it where no such copy is
// ever shown to a host. See journal/bugs/L25.md.
template <typename Flag>
void add_wwid_flag(CLI::App& command, Flag& allowed, const std::string& names) {
  // CLI11 would take an optional for a count, and set it to 0.
  command.add_flag_function(
      names, [&allowed](int64_t count) { allowed = count > 0; },
      "Accept disks that cannot be told from their snapshots");
}

// `otherwise` ends its help.
inline void add_queue_option(CLI::App& command, std::optional<uint32_t>& bound,
                             const std::string& otherwise) {
  command
      .add_option("--queue", bound,
                  "The most requests that a host may have in flight to one array" + otherwise)
      ->transform(decimal())
      ->check(CLI::Range(kLeastQueueBound, kMostQueueBound))
      ->option_text("N");
}

inline void add_will_option(CLI::App& command, std::optional<uint32_t>& sectors) {
  command
      .add_option_function<uint64_t>(
          "--will-size", [&sectors](uint64_t bytes) { sectors = bytes / kSectorBytes; },
          "Each host's room for lost leases and definitions, such as 2MiB")
      ->transform(size_in_bytes())
      ->check(CLI::Range(Layout::kLeastWillSectors * kSectorBytes,
                         Layout::kMostWillSectors * kSectorBytes))
      ->option_text("SIZE");
}

// A line for the end of a format or a maintenance.
inline std::string describe_wills(const Layout& layout) {
  constexpr uint32_t kSectorsEachGuest = 10;
  if (layout.will_sectors == 0)
    return "\nThe disks have no room for `tenure lost`: grow them, and run this again.";
  return fmt::format("\nEach host has room for the definitions of about {} guests.",
                     layout.will_sectors / kSectorsEachGuest);
}

inline constexpr const char* kProfileNames = "{default,fast,patient,quick}";
inline constexpr const char* kRideOutHelp =
    "How long every host must survive without a majority of the disks";

// A profile, --ride-out or --fence; and --renew and --drain, which go with any.
class TimerOptions {
 public:
  void add_to(CLI::App& command) {
    auto* profile =
        command.add_option("--timers", profile_, "A profile of timers")->option_text(kProfileNames);
    auto* ride_out =
        command.add_option("--ride-out", ride_out_, kRideOutHelp)->option_text("SECONDS");
    auto* renew = command.add_option("--renew", renew_, "The time between renewals, if not 1")
                      ->option_text("SECONDS");
    auto* fence =
        command
            .add_option("--fence", fence_,
                        "With --renew: one time for all, from the last renewal to the reset")
            ->option_text("SECONDS");
    // A longer check outlasts a write that an array holds back: the SAN story held_write passes
    // with 30 s. It is not the default, because every failover takes that much longer. Raise it for
    // arrays that can hold a write for over 2 s. See journal/multipath.md.
    auto* drain =
        command.add_option("--drain", drain_, "The least time of a drain check, from 2 to 60")
            ->option_text("SECONDS");
    // CLI11 would take an empty word for an option that was not given.
    for (CLI::Option* option : {profile, ride_out, renew, fence, drain})
      option->check([](const std::string& word) { return word.empty() ? "it is empty" : ""; });
    ride_out->excludes(profile);
    fence->needs(renew)->excludes(profile)->excludes(ride_out);
  }

  bool given() const { return profile_ || ride_out_ || renew_; }
  bool has_renew() const { return renew_.has_value(); }

  std::optional<Duration> drain() const {
    return drain_ ? std::optional(parse_seconds("--drain", *drain_)) : std::nullopt;
  }

  // With the default drain.
  Result<Timers> timers() const {
    const Duration renew = renew_ ? parse_seconds("--renew", *renew_) : 1s;
    if (fence_) return Timers::custom(renew, parse_seconds("--fence", *fence_));
    if (ride_out_) return Timers::riding_out(parse_seconds("--ride-out", *ride_out_), renew);
    if (renew_ && !profile_) return failure("--renew requires --fence, --ride-out or --timers");
    return Timers::profile(profile_.value_or("default")).and_then([&](const Timers& profile) {
      return Timers::riding_out(profile.ride_out(), renew);
    });
  }

 private:
  std::optional<std::string> profile_;
  std::optional<std::string> ride_out_;
  std::optional<std::string> renew_;
  std::optional<std::string> fence_;
  std::optional<std::string> drain_;
};

}  // namespace tenure::cli
