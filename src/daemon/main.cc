#include <fcntl.h>
#include <sys/file.h>

#include <CLI/CLI.hpp>
#include <asio/ip/host_name.hpp>
#include <csignal>
#include <cstring>

#include "base/in_quotes.h"
#include "config/option.h"
#include "daemon/daemon.h"
#include "daemon/node_name.h"
#include "daemon/restart/kept_routes.h"
#include "daemon/restart/kept_settings.h"
#include "daemon/restart/unapplied_settings.h"
#include "daemon/set_up.h"
#include "images/renames.h"
#include "platform/deputy.h"
#include "platform/disks/head_starts.h"
#include "platform/disks/seen_clusters.h"
#include "platform/residence.h"
#include "watchdog/resets/option.h"

namespace tenure {
namespace {

struct Options : Config {
  std::string file;    // If it is set before parsing, it overrides --config.
  std::string loaded;  // The file that was parsed, unless it is the default.
  std::string source;  // The text of the settings, as they were parsed.
  std::string events;
  std::optional<std::string> state_dir;
  std::optional<std::string> vetting;

  std::string host_name() const { return name.value_or(asio::ip::host_name()); }
  Candidate as_candidate() const {
    return {{socket, watchdog_socket}, host_name(),       disks,
            image_disks.names,         protected_devices, listed_disks};
  }
};

std::map<std::string, LogLevel> log_levels() {
  std::map<std::string, LogLevel> levels;
  for (size_t level = 0; level < kLogLevelNames.size(); ++level)
    levels[kLogLevelNames[level]] = static_cast<LogLevel>(level);
  return levels;
}

void describe(CLI::App& app, Options& options, BadKeys bad_keys) {
  app.set_version_flag("--version", TENURE_VERSION);
  add_config_option(app, options, bad_keys, &options.source);
  app.get_option("--config")->transform([&options](const std::string& named) {
    return options.loaded = options.file.empty() ? named : options.file;
  });
  app.add_option("disk", options.disks, "Paths or NBD URIs, in the order given to tenure format");
  add_socket_option(app, options, "Where clients connect");
  app.add_option("--socket-group", options.socket_group,
                 "The group that may connect (default: the daemon's own)");
  app.add_option("--watchdog", options.watchdog_socket, "The socket of tenure-watchdog")
      ->capture_default_str();
  app.add_option("--name", options.name, "The name that other hosts see (default: the hostname)");
  app.add_option("--host-id", options.host_id, "The host ID to claim (default: any free one)")
      ->transform(decimal().active(bad_keys == BadKeys::kRefuse))
      ->check(CLI::Range(HostId{1}, kMaxHostIds))
      ->option_text("N");
  app.add_option("--log-level", options.log_level, "The least that is logged to stderr")
      ->check(CLI::IsMember(log_levels()))
      ->capture_default_str();
  app.add_option("--events", options.events,
                 "Append listening, joined, voting, resumed, expired and left as JSON");
  app.add_option(std::string(kVetOption), options.vetting)->group("");
  // For the package's scripts. As a version, it is printed whatever the settings are.
  app.add_flag_callback("--notebook-name",
                        [] { throw CLI::CallForVersion(NotebookFile::name(), 0); })
      ->trigger_on_parse()
      ->group("");
  add_state_dir_option(app, options.state_dir);
  app.footer(
      "Example:\n"
      "  tenured /dev/mapper/array-a /dev/mapper/array-b /dev/mapper/array-c\n\n"
      "SIGTERM leaves the cluster, unless leases are held. SIGUSR2 is `tenure restart`.\n"
      "Started soon after a crash, it resumes with the same host ID and leases.\n"
      "Exit status: 0 after leaving, 1 if it cannot start or join, 2 for bad options.");
  app.callback([&app, &options] {
    if (app.count("disk") > 0) options.listed_disks = options.disks;
    const MovedDisks moves(options.socket, options.state_dir);
    options.disks = moves.apply_to(options.listed_disks);
    if (options.disks.empty()) throw CLI::RequiredError("A list of disks, here or in tenure.toml,");
    // The map may name a disk that has left since, and a daemon must still be able to resume.
    const size_t places = moves.exist() ? kMaxDisks : options.disks.size();
    if (const Result<> fits = options.image_disks.check(places); !fits)
      throw CLI::ValidationError(printable(fits.error()));
  });
}

// Also true if its daemon has not finished dying.
bool watchdog_is_armed(const std::string& socket) {
  EventLoop loop("tenured");
  const auto feeder = FeederClient::connect(loop, socket);
  if (!feeder) return false;
  const Result<FileDescriptor> notebook = (*feeder)->resume();
  return !notebook || *notebook;
}

// The last daemon's, if this one must take over and `given` differ. Only a reload vets an edit, and
// the file may have been edited again since.
std::optional<Options> inherited_options(int argc, char** argv, const Options* given) {
  const std::optional<std::string> copy = kept_settings();
  const std::optional<std::string> words = Successor::vetted_words();
  if (!copy || (given != nullptr && words && given->as_candidate().was_vetted_as(*words)))
    return std::nullopt;
  Options kept;
  kept.file = *copy;
  CLI::App app;
  // The last daemon may have been of a version that accepted more.
  describe(app, kept, BadKeys::kSkip);
  try {
    tenure::parse_words(app, {argv + 1, argv + argc});
  } catch (const CLI::ParseError&) {
    return std::nullopt;
  }
  const bool same = given != nullptr && static_cast<const Config&>(*given) == kept;
  if (kept.vetting || same || !watchdog_is_armed(kept.watchdog_socket)) return std::nullopt;
  return kept;
}

// The lock lasts until the process ends. Unlinking its file would let two daemons each lock one.
Result<> lock_socket(const std::string& socket) {
  const std::string path = socket + ".lock";
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (file >= 0 && flock(file, LOCK_EX | LOCK_NB) == 0) return {};
  if (errno == EWOULDBLOCK) return failure("another tenured already serves {}", socket);
  return failure("cannot lock {}: {}", path, std::strerror(errno));
}

// The last daemon's, if the watchdog is armed, and otherwise a new one.
Result<std::unique_ptr<NotebookFile>> open_notes(FeederClient& feeder, NodeConfig& node) {
  Result<FileDescriptor> kept = feeder.resume();
  if (kept && !*kept) return NotebookFile::create();
  node.succeeds = true;
  return std::move(kept).and_then(NotebookFile::open).map_error([](const std::string& why) {
    return "cannot take over from the last daemon: " + why;
  });
}

// Returns those that a daemon which takes over has had to do without.
Result<std::vector<std::string>> apply_settings(const Options& options, NodeConfig& node,
                                                EventFile& events, ImageMap& images) {
  std::vector<std::string> unapplied;
  for (const Result<>& setting :
       {options.events.empty() ? Result<>() : events.open(options.events),
        check_host_name(node.host_name), check_can_protect(options.protected_devices),
        node.succeeds ? undo_renames(options.socket, images.names, system_root()) : Result<>()}) {
    // A daemon that takes over has leases to keep, so it carries on.
    if (!setting && !node.succeeds) return tl::make_unexpected(setting.error());
    if (!setting) unapplied.push_back(setting.error());
  }
  std::ranges::copy(unapplied_settings(options, node), std::back_inserter(unapplied));
  return unapplied;
}

NodeConfig node_config(EventLoop& loop, const Options& options) {
  NodeConfig node{.host_name = options.host_name()};
  node.host_id = options.host_id;
  node.follows_cordons = true;
  node.keeps_events = true;
  if (options.vote_out_after) node.vote_out_after = std::chrono::seconds(*options.vote_out_after);
  node.take_head_start = take_head_start;
  if (options.state_dir) {
    node.newest_seen = [&loop, files = SeenClusters(*options.state_dir)](const Cluster& seen) {
      if (const Result<> kept = files.remember(seen); !kept)
        loop.log(LogLevel::kWarning, kept.error());
      return files.newest(seen);
    };
    node.last_renewal =
        std::bind_front(&SeenClusters::last_renewal, SeenClusters(*options.state_dir));
  }
  return node;
}

Result<> serve(EventLoop& loop, const Options& options, char** argv) {
  reap_inherited_children();
  for (const std::string& risk : stay_resident()) loop.log(LogLevel::kWarning, risk);
  NodeConfig node = node_config(loop, options);
  const auto watchdog = FeederClient::connect(loop, options.watchdog_socket);
  if (!watchdog) return failure("refusing to run without a watchdog: {}", watchdog.error());
  if (Result<> locked = lock_socket(options.socket); !locked) return locked;
  const auto notes = open_notes(**watchdog, node);
  if (!notes) return failure("{}", notes.error());
  if (const Result<> fit = check_set_up(**watchdog, node.succeeds); !fit) {
    if (!node.succeeds) return failure("refusing to join: {}", fit.error());
    loop.log(LogLevel::kWarning, "resuming, though this host could not join: " + fit.error());
  }
  (*watchdog)->set_notebook((*notes)->fd());
  Notebook notebook(**notes, std::string((*notes)->log()));
  node.notebook = &notebook;
  node.demands_identities = !(*watchdog)->is_stand_in();
  keep_to_the_node_name(loop, options.state_dir, !(*watchdog)->is_stand_in(), node);
  if (Result<> fits = Node::check_succession(notebook, options.disks.size()); !fits) return fits;

  const auto routes =
      find_and_keep_routes(loop, options.disks, notebook, Successor::vetted_words());
  if (!routes) return failure("{}", routes.error());
  OwnDisks disks(loop,
                 {options.listed_disks, node.host_name, options.socket, options.state_dir,
                  options.uncounted_queue, (*watchdog)->is_stand_in()},
                 *routes, notebook, (*notes)->fd());
  if (Result<> opened = disks.open(); !opened) return opened;
  node.places = &disks.places();
  node.check_sessions = std::bind_front(&OwnDisks::check_sessions, &disks);

  const int listener = Successor::inherit_listener();
  EventFile events;
  ImageMap images = options.image_disks;
  auto unapplied = apply_settings(options, node, events, images);
  if (!unapplied) return failure("{}", unapplied.error());
  const Opening opening{.socket = options.socket,
                        .group = options.socket_group,
                        .inherited_listener = listener,
                        .names = images.names,
                        .rule_for_names = rule_for_names(node),
                        .settings = options.source,
                        .succeeds = node.succeeds};
  Successor successor(loop, argv);
  Daemon daemon(loop, disks, **watchdog, node, events,
                {successor,
                 {options.socket, options.watchdog_socket, {}, node.demands_identities},
                 **notes,
                 **watchdog});
  if (!(*watchdog)->is_stand_in()) daemon.demand_a_record_of_forks();
  daemon.set_image_map(images);
  daemon.protect({options.protected_devices, disks.routes().addresses});
  if (options.state_dir) {
    daemon.explain_resets(*options.state_dir);
    daemon.note_pulses(*options.state_dir);
  }
  return daemon.run(opening, std::move(*unapplied));
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  using namespace tenure;
  share_one_heap();
  Options options;
  CLI::App app("Holds this host's ID and leases, and serves its clients.", "tenured");
  describe(app, options, BadKeys::kRefuse);
  bool parsed = true;
  try {
    tenure::parse_words(app, {argv + 1, argv + argc});
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) == 0) return 0;
    parsed = false;
  }
  // Dying of either would reset the host.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);
  if (!options.vetting) hold_back_signals(true);
  const auto inherited = inherited_options(argc, argv, parsed ? &options : nullptr);
  if (!parsed && !inherited) return 2;
  if (inherited) options = *inherited;
  remember_feeders_settings(options);
  drop_mistyped(options.image_disks.names);

  EventLoop loop("tenured", log_levels().at(options.log_level));
  if (inherited) {
    loop.log(LogLevel::kWarning,
             "the settings have been edited or are refused: keeping the last daemon's until a "
             "reload, less any key that this version refuses");
  }
  if (options.vetting)
    return answer_vetting(loop, *options.vetting, options.as_candidate()) ? 0 : 1;
  const Result<> served = serve(loop, options, argv);
  if (!served) loop.log(LogLevel::kError, served.error());
  return served ? 0 : 1;
}
