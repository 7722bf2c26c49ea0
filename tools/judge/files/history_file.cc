// Each record's fields are listed once, for both directions: `io` is a Fields or a Writer.

#include <algorithm>
#include <ostream>
#include <sstream>

#include "judge/files/history.h"
#include "judge/files/json_lines.h"
#include "judge/files/json_text.h"
#include "protocol/types.h"

namespace tenure::judge {
namespace {

class Writer {
 public:
  template <typename T>
  void required(const char* key, const T& value) {
    if constexpr (std::is_same_v<T, Duration>) {
      json_[key] = to_seconds(value);
    } else if constexpr (std::is_enum_v<T>) {
      json_[key] = word_for(value);
    } else {
      json_[key] = value;
    }
  }

  template <typename T>
  void optional(const char* key, const T& value) {
    if (value != T{}) required(key, value);
  }

  template <typename T>
  void optional(const char* key, const std::optional<T>& value) {
    if (value) required(key, *value);
  }

  std::string text() const { return dump(json_); }

 private:
  Json json_;
};

void boot_fields(auto& io, auto& record) {
  io.required("host", record.host);
  io.required("boot", record.boot);
}

void own_fields(auto& io, StartedRecord& record) {
  boot_fields(io, record);
  io.required("line", record.line);
}

void own_fields(auto& io, JoinedRecord& record) {
  boot_fields(io, record);
  io.required("host_id", record.host_id);
}

void own_fields(auto& io, ResumedRecord& record) { boot_fields(io, record); }

void own_fields(auto& io, DownRecord& record) {
  boot_fields(io, record);
  io.required("why", record.why);
}

void own_fields(auto& io, ResultRecord& record) {
  io.required("line", record.line);
  io.required("asked", record.asked);
  boot_fields(io, record);
  io.required("lease", record.lease);
  io.required("outcome", record.outcome);
  if (record.outcome == Outcome::kGranted) io.required("generation", record.generation);
  io.optional("election", record.election);
  io.optional("shared", record.shared);
  io.optional("reason", record.reason);
}

void own_fields(auto& io, EndedRecord& record) {
  boot_fields(io, record);
  io.required("lease", record.lease);
  io.required("generation", record.generation);
}

void own_fields(auto& io, WriteRecord& record) {
  io.required("disk", record.disk);
  io.required("seq", record.seq);
  io.required("lease", record.lease);
  io.required("generation", record.generation);
}

void state_field(Writer& writer, bool on) { writer.required("state", on ? "on" : "off"); }

void state_field(Fields& fields, bool& on) {
  if (auto state = fields.take_required("state")) {
    on = fields.choice("state", *state, words("off", "on")) == 1;
  }
}

bool has_outage(Writer& /*writer*/, FaultRecord& record) { return record.outage.has_value(); }

bool has_outage(Fields& fields, FaultRecord& record) {
  if (fields.take("disk_count")) record.outage.emplace();
  return record.outage.has_value();
}

void own_fields(auto& io, FaultRecord& record) {
  io.required("line", record.line);
  state_field(io, record.on);
  io.optional("action", record.action);
  if (!has_outage(io, record)) return;
  io.optional("hosts", record.outage->hosts);
  io.required("disks", record.outage->disks);
  io.required("disk_count", record.outage->disk_count);
  io.optional("only", record.outage->traffic);
  io.optional("lands", record.outage->lands);
}

void own_fields(auto& io, SkippedRecord& record) {
  io.required("line", record.line);
  io.optional("host", record.host);
}

void own_fields(auto& io, IoRecord& record) {
  io.required("disk", record.disk);
  io.required("reads", record.reads);
  io.required("writes", record.writes);
  io.required("read_bytes", record.read_bytes);
  io.required("written_bytes", record.written_bytes);
}

void own_fields(auto& io, SkewRecord& record) { io.required("bound", record.bound); }

void own_fields(auto& /*io*/, EndRecord& /*record*/) {}

void all_fields(auto& io, Record& record) {
  std::visit(
      [&](auto& each) {
        io.required("t", each.t);
        own_fields(io, each);
      },
      record);
}

template <size_t... Kinds>
Record blank_record(size_t kind, std::index_sequence<Kinds...> /*kinds*/) {
  static const std::array blanks{Record(std::in_place_index<Kinds>)...};
  return blanks[kind];
}

void check_outage(Fields& fields, const Record& record) {
  const auto* fault = std::get_if<FaultRecord>(&record);
  if (!fault || !fault->outage) return;
  const Outage& outage = *fault->outage;
  if (outage.disk_count < 1 || outage.disk_count > kMaxDisks) {
    fields.fail("\"disk_count\" must be from 1 to {}", kMaxDisks);
  }
  for (DiskNumber disk : outage.disks) {
    if (disk >= outage.disk_count) fields.fail("disk {} is out of range", disk);
  }
}

// Other tools may add fields and records of their own, so unknown ones are passed over.
void read_record(Fields& fields, History& history) {
  std::string name;
  fields.required("ev", name);
  const size_t kind = std::ranges::find(kRecordNames, name) - kRecordNames.begin();
  if (kind == kRecordNames.size()) {
    ++history.unknown_records;
    return;
  }
  Record record = blank_record(kind, std::make_index_sequence<kRecordNames.size()>());
  all_fields(fields, record);
  check_outage(fields, record);
  history.add(std::move(record));
}

Result<History> parse(std::istream& in) {
  History history;
  auto read = for_each_line(in, [&](Line, Fields& fields) { read_record(fields, history); });
  return read.map([&] { return std::move(history); });
}

}  // namespace

std::string to_json(const Record& record) {
  Record copy = record;
  Writer writer;
  writer.required("ev", kRecordNames[record.index()]);
  all_fields(writer, copy);
  return writer.text();
}

void write_history(const History& history, std::ostream& out) {
  auto write = [&](const auto&... lists) {
    (std::ranges::for_each(lists, [&](const auto& each) { out << to_json(each) << '\n'; }), ...);
  };
  write(history.starts, history.joins, history.resumptions, history.downs, history.results,
        history.endings, history.writes, history.faults, history.skips, history.io, history.skews);
  if (history.end) out << to_json(*history.end) << '\n';
}

Result<History> parse_history(std::string_view text) {
  std::istringstream in{std::string(text)};
  return parse(in);
}

Result<History> read_history(const std::filesystem::path& file) { return read_file(file, parse); }

}  // namespace tenure::judge
