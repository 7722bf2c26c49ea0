#pragma once

// tenure.toml, which all of Tenure's programs read.
//
// To add a key, give it a field here, a row in config.cc and a paragraph in packaging/tenure.toml.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "config/image_map.h"

namespace tenure {

// For tenure-ha.
struct HaConfig {
  // The memory that it gives to no guest. One of the two is 0.
  struct Reserve {
    uint64_t bytes = 0;
    uint32_t percent = 0;

    bool operator==(const Reserve&) const = default;
  };

  std::vector<std::string> start;
  std::string libvirt = "qemu:///system";
  std::string migrate_to = "qemu+ssh://{host}/system";  // For `tenure drain`.
  std::optional<uint64_t> memory;                       // In bytes.
  uint32_t at_once = 8;
  uint32_t start_timeout = 300;  // In seconds.
  uint32_t give_up_after = 3;
  std::optional<Reserve> reserve;
  std::string labels;  // As in base/labels.h.

  bool operator==(const HaConfig&) const = default;
};

struct Config {
  std::vector<std::string> disks;         // Where they are now: see MovedDisks.
  std::vector<std::string> listed_disks;  // As the file has them.
  std::optional<std::string> name;
  std::optional<uint32_t> host_id;
  std::string socket = "/run/tenure/tenured.sock";
  std::optional<std::string> socket_group;
  std::string log_level = "info";
  // The most requests in flight to one array, on connections that Linux does not show.
  std::optional<uint32_t> uncounted_queue;
  // Seconds. Gains what `tenure disk remove` does with no operator: no wait when a second array
  // restarts. Off, because hosts are then reset if that one fails just as the first returns. Set it
  // where arrays stay down for days and nobody is on call. See journal/steps.md.
  std::optional<uint32_t> vote_out_after;
  ImageMap image_disks;
  std::vector<std::string> protected_devices;  // Patterns, as in ImageMap.

  std::optional<std::string> watchdog_device;
  // Lets a host with no watchdog chip join; there is no other gain, and none was measured. Off,
  // because a hung kernel may never fire softdog, which gives two writers. Turn it on only for a
  // trial with no data to lose. See journal/real-watchdogs.md.
  bool allow_softdog = false;
  std::string watchdog_socket = "/run/tenure/watchdog.sock";

  HaConfig ha;

  bool operator==(const Config&) const = default;
};

// What to do about a key that is unknown or has a bad value. One that is skipped has its default.
// The last also passes over lines that are not TOML, for a program that cannot refuse to run.
enum class BadKeys { kRefuse, kSkip, kSkipBadLinesToo };

// For a line of [image_names]. The reason can follow "which".
Result<> check_image_name(const std::string& path, const std::string& name);

// The same for a disk's address.
Result<> check_disk_address(const std::string& disk);

// Errors start with `path` and the line.
Result<Config> parse_config(std::string_view text, std::string_view path,
                            BadKeys bad_keys = BadKeys::kRefuse);

// The file that is read if none is named.
std::string machine_config_file();

// Reads `path`. With none, it reads the machine's file, which need not exist. `source` is given the
// text that was parsed.
Result<Config> load_config(const std::optional<std::string>& path,
                           BadKeys bad_keys = BadKeys::kRefuse, std::string* source = nullptr);

// Every key, as in "watchdog.device".
std::vector<std::string_view> config_keys();

// Decimal digits, and perhaps a unit such as GiB.
std::optional<uint64_t> parse_size(std::string_view text);

}  // namespace tenure
