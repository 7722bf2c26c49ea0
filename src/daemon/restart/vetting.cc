#include "daemon/restart/vetting.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <thread>

#include "daemon/images/protector.h"
#include "daemon/restart/kept_routes.h"
#include "daemon/restart/moves.h"
#include "daemon/set_up.h"
#include "images/carried_names.h"
#include "images/renames.h"
#include "platform/disks/disk_list.h"
#include "platform/file_descriptor.h"
#include "platform/processes.h"
#include "platform/unix_socket.h"
#include "protocol/core/levels.h"
#include "protocol/io/disk_status.h"
#include "protocol/io/identify.h"
#include "protocol/notebook.h"

namespace tenure {
namespace {

constexpr std::string_view kFit = "could succeed\n";
// Not in the option's value, which a program of another version must find equal to its own.
constexpr const char* kCopiesVariable = "TENURE_WORKING_COPIES";
constexpr const char* kIdentitiesVariable = "TENURE_DEMANDS_IDENTITIES";
// Added to that value, so that a program of feature level 1 finds it unequal.
constexpr std::string_view kWithLevel2 = ", and a cluster that has shut release 0.4.1 out";
constexpr Duration kPatienceWithDisks = 5s;
constexpr Duration kPatienceWithProgram = 15s;

std::string describe(const Heritage& heritage) {
  return fmt::format("notebook format {}, socket {}, watchdog socket {}, cluster {:016x}",
                     Notebook::kFormat, heritage.socket, heritage.watchdog_socket,
                     heritage.cluster);
}

std::string describe(const Candidate& own) {
  return fmt::format("settings\t{}\t{}\t{}\n", describe(own.heritage), own.host_name,
                     fmt::join(own.disks, "\t"));
}

std::string word_for_copy(size_t place, uint32_t copy) {
  return fmt::format("[{}:{}]", place, copy);
}

std::string variable_for(const Heritage& heritage) {
  std::string variable = fmt::format("{}=", kCopiesVariable);
  for (const auto& [place, copy] : heritage.working_copies) variable += word_for_copy(place, copy);
  return variable;
}

// Why the host could not count on that disk for its next renewal.
std::optional<std::string> doubt_about(const Disks& disks, size_t place) {
  if (!disks.usable()[place]) return status_of(disks, place).detail;
  const char* const variable = std::getenv(kCopiesVariable);
  const std::string_view working = variable != nullptr ? variable : "";
  if (working.empty() ||
      working.find(word_for_copy(place, disks[place].label().copy)) != std::string::npos)
    return std::nullopt;
  return "the running daemon does not have it as working";
}

Result<> check_majority(const Disks& disks) {
  std::string doubts;
  DiskSet sound;
  for (const size_t place : places_in(disks.all())) {
    const std::optional<std::string> doubt = doubt_about(disks, place);
    if (doubt)
      doubts += fmt::format("; disk {} ({}): {}", place, disks[place].disk().address(), *doubt);
    sound[place] = !doubt;
  }
  if (disks.is_majority(sound)) return {};
  return failure("no majority of disks: {} of {} would take writes{}",
                 (sound & disks.voting()).count(), disks.voting().count(), doubts);
}

Task<Result<>> find_majority(Disks& disks) {
  Result<> identified = co_await identify(disks);
  if (identified) co_await disks.changed().until([&] { return check_majority(disks).has_value(); });
  co_return identified;
}

std::string read_until_closed(int pipe) {
  constexpr size_t kMostBytes = 16 << 10;
  std::string said;
  std::array<char, kMostBytes> bytes;
  pollfd event{pipe, POLLIN, 0};
  while (said.size() < kMostBytes && poll(&event, 1, kPatienceWithProgram / 1ms) == 1) {
    const ssize_t count = read(pipe, bytes.data(), bytes.size());
    if (count <= 0) break;
    said.append(bytes.data(), count);
  }
  return said;
}

// Another cluster's disks are refused as that, and not for the pulses that they lack.
Result<> check_disks(EventLoop& loop, const DiskList& list, const std::vector<Route>& routes,
                     const std::string& asked, Heritage own) {
  Disks disks(loop.scheduler(), list.pointers());
  if (std::getenv(kIdentitiesVariable) != nullptr) disks.demand_identities();
  const auto identified = loop.complete(
      with_deadline(loop.scheduler(), loop.now() + kPatienceWithDisks, find_majority(disks)));
  if (!identified && disks.identified()) return failure("{}", check_majority(disks).error());
  if (!identified) return failure("{}", trouble_with(disks).value_or("the disks did not answer"));
  if (!*identified) return *identified;
  own.cluster = disks.cluster().id;
  if (asked != describe(own)) return failure("it has {}, and not {}", describe(own), asked);
  if (Result<> alike = loop.complete(check_no_older_host_runs(disks)); !alike) return alike;
  return loop.complete(check_moves(loop, disks, routes));
}

// Returns the routes, as text.
Result<std::string> check_fit(EventLoop& loop, const std::string& asked,
                              const Candidate& candidate) {
  const Heritage& own = candidate.heritage;
  const std::vector<std::string>& disks = candidate.disks;
  if (auto feeder = connect_unix(loop.io(), own.watchdog_socket); !feeder)
    return failure("{}", feeder.error());
  const std::filesystem::path folder = std::filesystem::path(own.socket).remove_filename() / ".";
  if (faccessat(AT_FDCWD, folder.c_str(), W_OK | X_OK, AT_EACCESS) != 0)
    return failure("cannot use the folder of {}: {}", own.socket, std::strerror(errno));
  // A daemon that has seen no cluster holds nothing, and may be waiting for better settings.
  if (asked == describe(own)) return {};
  // Opened as the daemon will open them, which shows an address that takes no durable writes.
  Routes routes{disks};
  const auto list = DiskList::open_own(candidate.listed_disks, disks, [&](size_t place) {
    return find_route(disks[place]).and_then([&](const Route& route) {
      return open_disk(loop, disks[place], routes.targets.emplace_back(route), {});
    });
  });
  const auto check = [&](const DiskList& open) {
    return check_disks(loop, open, routes.targets, asked, own);
  };
  return list.and_then(check).map([&] { return routes.as_text(); });
}

// Only a daemon with a real watchdog demands identities.
Result<> check_holders_can_be_followed() {
  return std::getenv(kIdentitiesVariable) != nullptr ? check_forks_are_recorded() : Result<>();
}

// A guest that runs on storage which this program refuses could not be started again after its
// host's death. The lines that a daemon with that rule has are skipped, as a server may be down.
Result<> check_names_are_carried(const Candidate& own) {
  const std::string& socket = own.heritage.socket;
  return check_carried_names(
      own.image_names, noted_rule_for_names(socket) ? names_in_use(socket) : ImageNames(),
      system_root(),
      std::getenv(kIdentitiesVariable) != nullptr ? Uncarried::kRefused
                                                  : Uncarried::kTrustedInALab);
}

}  // namespace

void Heritage::take_from(const Vitals& vitals) {
  cluster = vitals.cluster ? vitals.cluster->id : 0;
  places = describe_places(vitals, routes);
  working_copies.clear();
  for (size_t place = 0; place < vitals.disks.size(); ++place) {
    // One that has yet to be compared takes renewals. One whose failed write cannot drain may not.
    const Vitals::Disk& disk = vitals.disks[place];
    if (disk.status.vote != Vote::kVoting) continue;
    using State = DiskStatus::State;
    if (disk.status.state == State::kOk || disk.status.state == State::kUnverified ||
        (disk.status.is_usable() && disk.writable))
      working_copies[place] = disk.copy;
  }
  if (!vitals.renewed ||
      working_copies.size() < majority_of((vitals.places & ~vitals.step.not_voting()).count()))
    working_copies.clear();
}

// Only its words count, since any program can exit with 0.
Result<std::string> ask_if_fit(const std::string& program, std::vector<std::string> arguments,
                               const Heritage& heritage) {
  arguments.insert(arguments.begin() + 1, fmt::format("{}={}{}", kVetOption, describe(heritage),
                                                      heritage.needs_level_2 ? kWithLevel2 : ""));
  std::vector<std::string> environment = heritage.places;
  environment.push_back(variable_for(heritage));
  if (heritage.demands_identities) environment.push_back(fmt::format("{}=1", kIdentitiesVariable));
  for (char** entry = environ; *entry != nullptr; ++entry) environment.emplace_back(*entry);
  std::array<int, 2> ends{-1, -1};
  int error = pipe2(ends.data(), O_CLOEXEC) == 0 ? 0 : errno;
  const FileDescriptor ours(ends[0]);
  FileDescriptor theirs(ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, theirs.get(), output);
  // If its exec were slow, a copy of a disk's connection would stay open after an abort.
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t child = 0;
  if (error == 0) {
    error = posix_spawn(&child, program.c_str(), &actions, nullptr, pointers_to(arguments).data(),
                        pointers_to(environment).data());
  }
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return failure("cannot run {}: {}", program, std::strerror(error));

  theirs.reset();
  std::string said = read_until_closed(ours.get());
  kill(child, SIGKILL);
  // One that is stuck on a disk cannot be waited for.
  std::thread([child] { waitpid(child, nullptr, 0); }).detach();
  if (said.ends_with(kFit)) return said;
  return failure("{} could not take over: {}", program,
                 said.empty() ? "it gave no answer" : said.substr(0, said.find('\n')));
}

bool Candidate::was_vetted_as(const std::string& words) const {
  return words.find(describe(*this)) != std::string::npos;
}

bool answer_vetting(EventLoop& loop, std::string asked, const Candidate& own) {
  if (asked.ends_with(kWithLevel2)) asked.resize(asked.size() - kWithLevel2.size());
  const Result<std::string> fit =
      check_host_name(own.host_name)
          .and_then(check_holders_can_be_followed)
          .and_then([&] {
            return check_no_renames(names_in_use(own.heritage.socket), own.image_names,
                                    system_root());
          })
          .and_then([&] { return check_can_protect(own.protected_devices); })
          .and_then([&] { return check_names_are_carried(own); })
          .and_then([&] { return check_fit(loop, asked, own); });
  fmt::print("{}", fit ? fmt::format("{}{}{}", describe(own), *fit, kFit) : fit.error() + "\n");
  std::fflush(stdout);
  return fit.has_value();
}

}  // namespace tenure
