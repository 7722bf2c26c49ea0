#pragma once

// What happened in a run. docs/dev/workloads.md describes the file. Times count from time 0, and
// are negative before it.

#include <cstdint>
#include <filesystem>
#include <iosfwd>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "judge/files/workload.h"

namespace tenure::judge {

using Boot = uint32_t;  // Counts a host's starts, from 1.

enum class Why : uint8_t { kKilled, kReset, kStopped };
enum class Outcome : uint8_t { kGranted, kBusy, kTimeout, kUnavailable, kSkipped };

std::string_view name_of(Why why);
std::string_view name_of(Outcome outcome);

// A start_host that powered a host on. The report times joins from it.
struct StartedRecord {
  Duration t{};
  HostNumber host = 0;
  Boot boot = 0;
  Line line = 0;
};

struct JoinedRecord {
  Duration t{};
  HostNumber host = 0;
  Boot boot = 0;
  uint32_t host_id = 0;
};

// A restarted daemon has carried on with its predecessor's ID and leases.
struct ResumedRecord {
  Duration t{};
  HostNumber host = 0;
  Boot boot = 0;
};

struct DownRecord {
  Duration t{};
  HostNumber host = 0;
  Boot boot = 0;
  Why why = Why::kKilled;
};

struct ResultRecord {
  Duration t{};
  Line line = 0;  // 0 for a giver's take-back.
  Duration asked{};
  HostNumber host = 0;
  Boot boot = 0;
  std::string lease;
  Outcome outcome = Outcome::kGranted;
  uint64_t generation = 0;  // Of a grant.
  bool election = false;    // Of a campaign. Lets the checker tell terms from generations.
  std::string reason;       // Why it was refused, if the product said.
  bool shared = false;      // Of a request for a share.
};

struct EndedRecord {
  Duration t{};
  HostNumber host = 0;
  Boot boot = 0;
  std::string lease;
  uint64_t generation = 0;
};

struct WriteRecord {
  Duration t{};
  DiskNumber disk = 0;
  uint64_t seq = 0;
  std::string lease;
  uint64_t generation = 0;
};

// Which hosts get no answers from which disks.
struct Outage {
  std::vector<HostNumber> hosts;  // Empty means every host.
  std::vector<DiskNumber> disks;
  uint32_t disk_count = 0;  // Of the cluster.
  Traffic traffic = Traffic::kAll;
  bool lands = false;  // It is a cut that only holds the replies back until it ends.
};

struct FaultRecord {
  Duration t{};
  Line line = 0;
  bool on = true;
  // Set it for a cut, a stall and a kill_disk, and promise 5 is judged without the workload. An
  // `off` that has one lifts only those disks: record it just before a start_disk, with the line
  // of the kill_disk.
  std::optional<Outage> outage;
  std::optional<Action> action;  // Of that line. Tells the checker that no outage is missing.
};

// An event that did not apply, such as a start_host for a host that is up. A skipped request has
// results instead.
struct SkippedRecord {
  Duration t{};
  Line line = 0;
  std::optional<HostNumber> host;
};

struct IoRecord {
  Duration t{};
  DiskNumber disk = 0;
  uint64_t reads = 0;
  uint64_t writes = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
};

// From `t` until the next such record, two machines' times are out of place by at most `bound`.
struct SkewRecord {
  Duration t{};
  Duration bound{};
};

struct EndRecord {
  Duration t{};
};

using Record =
    std::variant<StartedRecord, JoinedRecord, DownRecord, ResultRecord, EndedRecord, WriteRecord,
                 FaultRecord, SkippedRecord, IoRecord, EndRecord, ResumedRecord, SkewRecord>;

// Records by kind, each kind in any order.
struct History {
  std::vector<StartedRecord> starts;
  std::vector<JoinedRecord> joins;
  std::vector<ResumedRecord> resumptions;
  std::vector<DownRecord> downs;
  std::vector<ResultRecord> results;
  std::vector<EndedRecord> endings;
  std::vector<WriteRecord> writes;
  std::vector<FaultRecord> faults;
  std::vector<SkippedRecord> skips;
  std::vector<IoRecord> io;
  std::vector<SkewRecord> skews;
  std::optional<EndRecord> end;
  size_t unknown_records = 0;  // Read from a file, with an `ev` that is none of the above.

  void add(Record record);
};

// One line of the file, without its newline.
std::string to_json(const Record& record);
void write_history(const History& history, std::ostream& out);

// An error starts with "line N: ", or with "FILE: line N: ".
Result<History> parse_history(std::string_view text);
Result<History> read_history(const std::filesystem::path& file);

}  // namespace tenure::judge
