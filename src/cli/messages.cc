#include "cli/messages.h"

#include <fmt/format.h>

#include <cerrno>
#include <cstdio>
#include <cstring>

#include "base/printable.h"
#include "cli/status/status_json.h"

namespace tenure::cli {
namespace {

bool json_wanted = false;

void tell(std::string_view event, std::string_view message, const Json& details = Json::object()) {
  Json json{{"event", event}, {"message", message}};
  json.update(details);
  const std::string line =
      json_wanted ? as_line(json) : fmt::format("tenure: {}\n", printable(message));
  std::fputs(line.c_str(), stderr);
}

Json details_of(const Error& error) {
  return {{"code", name_of(error.code)},
          {"lease", error.lease.empty() ? Json() : Json(error.lease)},
          {"holder", error.holder ? holder_as_json(*error.holder) : Json()},
          {"disks", error.disks}};
}

Json details_of(std::span<const LeaseRequest> leases, std::span<const uint64_t> generations) {
  Json list = Json::array();
  for (size_t i = 0; i < leases.size(); ++i) {
    list.push_back({{"name", known_as(leases[i])},
                    {"generation", generations[i]},
                    {"shared", leases[i].shared}});
  }
  return {{"leases", std::move(list)}};
}

}  // namespace

void speak_json() { json_wanted = true; }
bool speaks_json() { return json_wanted; }

void say(std::string_view message) { tell("note", message); }

void say_progress(std::string_view message) { tell("progress", message); }

void say_waiting(const Error& obstacle) {
  tell("waiting", "waiting for " + obstacle.message, details_of(obstacle));
}

void say_granted(std::span<const LeaseRequest> leases, std::span<const uint64_t> generations) {
  if (json_wanted) tell("granted", "the leases are held", details_of(leases, generations));
}

void say_offered(std::span<const LeaseRequest> leases, std::span<const uint64_t> generations) {
  tell("offered",
       fmt::format("offering the leases to --take {}",
                   fmt::join(generations.first(leases.size()), ",")),
       details_of(leases, generations));
}

void say_losing(const Loss& loss) {
  const double left = std::chrono::duration<double>(loss.time_left).count();
  tell("losing",
       fmt::format("the leases may be lost in {:.1f} s, so the command gets SIGTERM", left),
       {{"time_left", left}});
}

int report(const Error& error) {
  tell("error", error.message, details_of(error));
  switch (error.code) {
    case ErrorCode::kBusy:
    case ErrorCode::kTimeout:
      return kBusy;
    case ErrorCode::kOutdated:
      return kOutdated;
    case ErrorCode::kUnavailable:
    case ErrorCode::kDisconnected:
      return kUnavailable;
    case ErrorCode::kRefused:
      return kRefused;
    default:
      return kFailed;
  }
}

bool print(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0)
    return true;
  // A reader such as `head` has had all that it wants.
  if (errno != EPIPE) say(fmt::format("cannot write the output: {}", std::strerror(errno)));
  return false;
}

int conclude(std::string_view message) {
  print(json_wanted ? as_line({{"event", "done"}, {"message", message}})
                    : fmt::format("{}\n", message));
  return kOk;
}

}  // namespace tenure::cli
