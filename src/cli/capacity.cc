// `tenure capacity`.

#include <CLI/CLI.hpp>
#include <map>

#include "base/labels.h"
#include "base/printable.h"
#include "base/words.h"
#include "cli/ask_daemon.h"
#include "cli/command.h"
#include "cli/json.h"
#include "ha/forecast.h"
#include "ha/wording.h"
#include "wire/guest_leases.h"

namespace tenure::cli {
namespace {

using Casualty = ha::Forecast::Casualty;

constexpr int kPatienceSeconds = 30;
constexpr size_t kMostShown = 20;  // Of the losses, and of each one's guests, without --json.

// Hosts that are supposed to die together.
struct Loss {
  std::string name;
  std::vector<HostId> hosts;
  size_t guests = 0;
  std::vector<Casualty> casualties;
};

class Fleet {
 public:
  Fleet(const Status& status, const LostList& list) {
    for (const Status::Host& host : status.hosts) {
      if (host.state == "live") names_[host.id] = host.name;
    }
    for (const HostFacts& facts : list.hosts) {
      if (names_.contains(facts.host_id)) labels_[facts.host_id] = labels_in(facts.labels);
    }
  }

  const std::string& name_of(HostId id) const { return names_.at(id); }

  // The live hosts that do not say what they can take, and so have no labels either.
  std::vector<std::string> uncounted() const {
    std::vector<std::string> names;
    for (const auto& [id, name] : names_) {
      if (!labels_.contains(id)) names.push_back(name);
    }
    std::ranges::sort(names);
    return names;
  }

  // One for each value of that key, or just one if `what` is a whole label or a host's name. A host
  // that has no such key is lost by itself, so that no guest goes unchecked. With no `what`, all
  // are.
  Result<std::vector<Loss>> losses(const std::string& what) const {
    std::map<std::string, std::vector<HostId>> groups;
    std::vector<Loss> alone;
    bool is_a_key = what.empty();
    for (const auto& [id, name] : names_) {
      const std::string label = label_of(id, what);
      is_a_key |= !label.empty() && label != what;
      label.empty() ? alone.push_back({name, {id}}) : groups[label].push_back(id);
    }
    const auto is_named = [&](const auto& host) { return host.second == what; };
    if (groups.empty() && !is_a_key) {
      for (const auto& host : names_) {
        if (is_named(host)) groups[what].push_back(host.first);
      }
      if (groups.empty()) return failure("{}", unknown(what));
    } else if (std::ranges::any_of(names_, is_named)) {
      say(fmt::format("{} is taken for a label, though it is a host's name too", in_quotes(what)));
    }
    std::vector<Loss> losses;
    losses.reserve(groups.size());
    for (auto& [name, hosts] : groups) losses.push_back({name, std::move(hosts)});
    std::ranges::sort(alone, {}, &Loss::name);
    if (is_a_key) std::ranges::move(alone, std::back_inserter(losses));
    return losses;
  }

 private:
  std::string label_of(HostId id, const std::string& what) const {
    if (!labels_.contains(id)) return "";
    const auto found = std::ranges::find_if(
        labels_.at(id), [&](const auto& label) { return label == what || key_of(label) == what; });
    return found == labels_.at(id).end() ? "" : *found;
  }

  std::string unknown(const std::string& what) const {
    std::set<std::string> keys;
    for (const auto& [id, labels] : labels_) {
      for (const std::string& label : labels) keys.insert(printable(key_of(label)));
    }
    return fmt::format("no live host has the name or the label {}. {}", in_quotes(what),
                       keys.empty()
                           ? "None has any label: set labels under [ha], and restart tenure-ha"
                           : fmt::format("The labels are {}", fmt::join(keys, ", ")));
  }

  std::map<HostId, std::string> names_;
  std::map<HostId, std::vector<std::string>> labels_;
};

bool is_meant_to_stay_down(const LostLease& guest) {
  return guest.state >= GuestState::kPaused ||
         (guest.defined == Defined::kNone && guest.guest.caveat == wire::kAsksForNoRestart);
}

std::string describe(const std::vector<Casualty>& casualties) {
  std::string text;
  for (const Casualty& each :
       std::span(casualties).first(std::min(casualties.size(), kMostShown))) {
    text += fmt::format("  {} on {}: {}\n", ha::title_of(*each.guest),
                        printable(each.guest->host_name), printable(each.why));
  }
  if (casualties.size() > kMostShown)
    text += fmt::format("  and {} more: see --json\n", casualties.size() - kMostShown);
  return text;
}

std::string describe(const std::vector<Loss>& losses, const std::vector<Casualty>& down) {
  std::string text;
  size_t bad = 0;
  for (const Loss& loss : losses) {
    if (loss.casualties.empty() || ++bad > kMostShown) continue;
    const bool is_certain = std::ranges::all_of(loss.casualties, &Casualty::is_certain);
    text += fmt::format("{}: {} of {} {} stay down.\n{}", printable(loss.name),
                        loss.casualties.size(), counted(loss.guests, "guest"),
                        is_certain ? "would" : "could", describe(loss.casualties));
  }
  if (bad > kMostShown)
    text += fmt::format("So would some after {} more losses: see --json\n", bad - kMostShown);
  if (losses.size() == 1 && bad == 0) {
    text += fmt::format("{}: none of {} would stay down.\n", printable(losses[0].name),
                        counted(losses[0].guests, "guest"));
  } else if (bad < losses.size()) {
    text += fmt::format("All guests would come back after {} of the {} losses.\n",
                        bad == 0 ? "each" : std::to_string(losses.size() - bad), losses.size());
  }
  if (!down.empty())
    text += fmt::format("Down already: {}.\n{}", counted(down.size(), "guest"), describe(down));
  return text;
}

Json as_json(const std::vector<Casualty>& casualties) {
  Json all = Json::array();
  for (const auto& [guest, why, is_certain] : casualties) {
    all.push_back({{"name", guest->guest.name.empty() ? guest->name : guest->guest.name},
                   {"lease", guest->name},
                   {"host_name", guest->host_name},
                   {"priority", guest->guest.priority},
                   {"memory_bytes", guest->guest.memory_bytes},
                   {"reason", why},
                   {"certain", is_certain}});
  }
  return all;
}

// One loss at a time, as a tree of 150,000 guests would not fit in memory.
bool print_json(const Fleet& fleet, const std::vector<Loss>& losses,
                const std::vector<Casualty>& down, bool fits) {
  bool is_printed = print(fmt::format(R"({{"fits":{},"losses":[)", fits));
  for (const Loss& loss : losses) {
    Json hosts = Json::array();
    for (const HostId id : loss.hosts) hosts.push_back(fleet.name_of(id));
    const Json json{{"name", loss.name},
                    {"hosts", hosts},
                    {"guests", loss.guests},
                    {"stay_down", as_json(loss.casualties)}};
    is_printed = is_printed && print((&loss == losses.data() ? "\n" : ",") + as_line(json));
  }
  const Json rest{{"down_already", as_json(down)}, {"uncounted_hosts", fleet.uncounted()}};
  return is_printed && print("]," + as_line(rest).substr(1));
}

int capacity(const Config& config, const std::string& what) {
  const Expected<Status> status = ask_for_hosts(config.socket);
  if (!status) return report(status.error());
  if (!status->host_id || !status->problem.empty()) {
    return report({ErrorCode::kUnavailable,
                   status->host_id ? status->problem : "this host has not joined yet"});
  }
  const Expected<LostList> list =
      ask_for_guests(config.socket, LostQuery::Scope::kGuests, kPatienceSeconds);
  if (!list) return report(list.error());
  const Fleet fleet(*status, *list);
  Result<std::vector<Loss>> losses = fleet.losses(what);
  if (!losses) return report({ErrorCode::kRefused, losses.error()});

  const ha::Forecast forecast(*status, *list, config.ha.give_up_after);
  std::map<HostId, size_t> counts;
  std::vector<Casualty> down;
  for (const LostLease& guest : list->leases) {
    if (is_meant_to_stay_down(guest)) continue;
    if (guest.state != GuestState::kLost) {
      ++counts[guest.host_id];
    } else if (std::string why = forecast.why_is_down(guest); !why.empty()) {
      down.push_back({&guest, std::move(why)});
    } else {
      down.push_back({&guest, "no host has started it yet", false});
    }
  }
  bool fits = down.empty() && list->unlisted == 0;
  for (Loss& loss : *losses) {
    for (const HostId id : loss.hosts) loss.guests += counts[id];
    loss.casualties = forecast.lose(loss.hosts);
    std::erase_if(loss.casualties, [](auto& each) { return is_meant_to_stay_down(*each.guest); });
    fits = fits && loss.casualties.empty();
  }

  if (const std::vector<std::string> names = fleet.uncounted(); !names.empty() && !speaks_json()) {
    say(
        fmt::format("the room and labels of {}, such as {}, are not counted: no tenure-ha of 0.5 "
                    "or later runs there",
                    counted(names.size(), "host"), in_quotes(names.front())));
  }
  if (list->unlisted > 0) {
    say(fmt::format(
        "up to {} more guests would stay down, as their hosts' wills are full or damaged",
        list->unlisted));
  }
  const bool is_printed =
      speaks_json() ? print_json(fleet, *losses, down, fits) : print(describe(*losses, down));
  return fits && is_printed ? kOk : kFailed;
}

}  // namespace

void add_capacity(CLI::App& app, Invocation& invocation) {
  CLI::App& command =
      *app.add_subcommand("capacity", "Say which guests would stay down if hosts died");
  const CLI::Option* lose =
      command.add_option("--lose", "A label's key, a whole label, or a host (default: each host)")
          ->type_name("WHAT");
  add_json_flag(command, "Print one JSON object");
  command.footer(
      "It runs tenure-ha's placer on what the hosts say of their room, and changes nothing. Where\n"
      "the outcome depends on a race, it counts the guest as staying down.\n\n"
      "Examples:\n"
      "  tenure capacity                  # each host by itself\n"
      "  tenure capacity --lose rack      # each rack by itself\n"
      "  tenure capacity --lose rack=r7\n"
      "  tenure capacity --lose hv-17 --json\n\n"
      "Exit status: 0 all would come back, 1 some would stay down or are down, 2 there is no such\n"
      "label or host, 69 unavailable.");
  with_config(command, invocation, [&invocation, lose](const Config& config) {
    refuse_dashes(invocation);
    const auto check = [](std::string_view what) {
      return check_name("label or host", what, kMaxLabelsBytes);
    };
    const std::vector<std::string> what = checked(lose->results(), check);
    return capacity(config, what.empty() ? "" : what.front());
  });
}

}  // namespace tenure::cli
