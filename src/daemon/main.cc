#include <fcntl.h>
#include <grp.h>
#include <sys/file.h>

#include <CLI/CLI.hpp>
#include <asio/ip/host_name.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <csignal>
#include <cstring>

#include "base/in_quotes.h"
#include "config/option.h"
#include "daemon/disk_list.h"
#include "daemon/notebook_file.h"
#include "daemon/reset_note.h"
#include "daemon/server.h"
#include "daemon/successor.h"
#include "platform/ready.h"
#include "platform/residence.h"
#include "resets/option.h"
#include "resets/witness.h"
#include "watchdog/feeder_client.h"

namespace tenure {
namespace {

struct Options : Config {
  std::string events;
  std::optional<std::string> state_dir;
  std::optional<std::string> vetting;

  std::string host_name() const { return name.value_or(asio::ip::host_name()); }
};

std::map<std::string, LogLevel> log_levels() {
  std::map<std::string, LogLevel> levels;
  for (size_t level = 0; level < kLogLevelNames.size(); ++level)
    levels[kLogLevelNames[level]] = static_cast<LogLevel>(level);
  return levels;
}

void describe(CLI::App& app, Options& options) {
  app.set_version_flag("--version", TENURE_VERSION);
  add_config_option(app, options);
  app.add_option("disk", options.disks, "Paths or NBD URIs, in the order given to tenure format");
  add_socket_option(app, options, "Where clients connect");
  app.add_option("--socket-group", options.socket_group,
                 "The group that may connect (default: the daemon's own)");
  app.add_option("--watchdog", options.watchdog_socket, "The socket of tenure-watchdog")
      ->capture_default_str();
  app.add_option("--name", options.name, "The name that other hosts see (default: the hostname)");
  app.add_option("--host-id", options.host_id, "The host ID to claim (default: any free one)")
      ->transform(decimal())
      ->check(CLI::Range(HostId{1}, kMaxHostIds))
      ->option_text("N");
  app.add_option("--log-level", options.log_level, "The least that is logged to stderr")
      ->check(CLI::IsMember(log_levels()))
      ->capture_default_str();
  app.add_option("--events", options.events,
                 "Append listening, joined, resumed, expired and left as JSON");
  app.add_option(std::string(Successor::kVetOption), options.vetting)->group("");
  add_state_dir_option(app, options.state_dir);
  app.footer(
      "Example:\n"
      "  tenured /dev/mapper/array-a /dev/mapper/array-b /dev/mapper/array-c\n\n"
      "SIGTERM leaves the cluster, unless leases are held. SIGUSR2 is `tenure restart`.\n"
      "Started soon after a crash, it resumes with the same host ID and leases.\n"
      "Exit status: 0 after leaving, 1 if it cannot start or join, 2 for bad options.");
  app.callback([&options] {
    if (options.disks.empty()) throw CLI::RequiredError("A list of disks, here or in tenure.toml,");
  });
}

// The lock lasts until the process ends. Unlinking its file would let two daemons each lock one.
Result<> lock_socket(const std::string& socket) {
  const std::string path = socket + ".lock";
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (file >= 0 && flock(file, LOCK_EX | LOCK_NB) == 0) return {};
  if (errno == EWOULDBLOCK) return failure("another tenured already serves {}", socket);
  return failure("cannot lock {}: {}", path, std::strerror(errno));
}

Result<> give_to_group(const std::string& socket, const std::string& name) {
  const group* found = getgrnam(name.c_str());
  if (found != nullptr && chown(socket.c_str(), -1, found->gr_gid) == 0) return {};
  return failure("cannot give {} to the group {}: {}", socket, in_quotes(name),
                 found != nullptr ? std::strerror(errno) : "there is no such group");
}

class Daemon {
 public:
  struct Restarting {
    Successor& successor;
    Heritage heritage;
    const NotebookFile& notes;
  };

  Daemon(EventLoop& loop, const DiskList& disks, Watchdog& watchdog, const NodeConfig& config,
         const EventFile& events, UnixAcceptor acceptor, Restarting restarting)
      : loop_(loop),
        events_(events),
        restarting_(std::move(restarting)),
        listener_(acceptor.native_handle()),
        host_(loop, disks.pointers(), watchdog, config, events,
              {.expired = [this] { server_.stop_holders(); },
               .ended = [this](Result<> outcome) { end(std::move(outcome)); },
               .restart = [this](Host::Refused refused) { restart(std::move(refused)); }}),
        server_(loop, host_, std::move(acceptor)) {}

  void explain_resets(const std::string& state_dir, const FeederClient& feeder) {
    witness_.emplace(loop_, Notes(state_dir), Author::kDaemon, [this, &feeder] {
      return reset_note(host_.vitals(), feeder.lost(), loop_.now());
    });
    witness_->recall([this](std::string sentence) { host_.set_last_reset(std::move(sentence)); });
  }

  Result<> run() {
    if (Result<> restored = server_.restore(); !restored) return restored;
    await_signal();
    hold_back_signals(false);
    events_.write("listening");
    notify_ready(loop_.io());
    loop_.run();
    return outcome_;
  }

 private:
  void await_signal() {
    signals_.async_wait([this](const asio::error_code& error, int signal) {
      if (error) return;
      if (signal == SIGUSR2) {
        restart([](const std::string&) {});
      } else if (const Result<> leaving = host_.leave([] {}); !leaving) {
        loop_.scheduler().log(LogLevel::kWarning, "refusing to stop: {}", leaving.error());
      }
      await_signal();
    });
  }

  // Those who ask during a restart share its outcome.
  void restart(Host::Refused refused) {
    restart_askers_.push_back(std::move(refused));
    if (restart_askers_.size() > 1) return;
    loop_.log(LogLevel::kInfo, "restarting, if the installed program can take over");
    const std::optional<Cluster> cluster = host_.vitals().cluster;
    restarting_.heritage.cluster = cluster ? cluster->id : 0;
    restarting_.successor.vet(restarting_.heritage, [this](const Result<>& fit) {
      if (!fit) return refuse_restart(fit.error());
      host_.pause([this](const Result<>& paused) {
        if (!paused) return refuse_restart(paused.error());
        // Outside the scheduler, no lease is between its win and its grant.
        asio::post(loop_.io(), [this] { exec(); });
      });
    });
  }

  void exec() {
    loop_.flush_log();
    host_.notebook().commit();
    const Result<> replaced = restarting_.notes.sound()
                                  ? restarting_.successor.exec(listener_)
                                  : failure("there was no memory to keep the notebook");
    host_.unpause();
    refuse_restart(replaced.error());
  }

  void refuse_restart(const std::string& why) {
    loop_.scheduler().log(LogLevel::kWarning, "refusing to restart: {}", why);
    for (const Host::Refused& refused : std::exchange(restart_askers_, {})) refused(why);
  }

  void end(Result<> outcome) {
    server_.dismiss_all(outcome ? "this host has left the cluster" : outcome.error());
    outcome_ = std::move(outcome);
    loop_.stop();
  }

  EventLoop& loop_;
  const EventFile& events_;
  Restarting restarting_;
  std::vector<Host::Refused> restart_askers_;
  const int listener_;
  Host host_;
  Server server_;
  std::optional<Witness> witness_;
  asio::signal_set signals_{loop_.io(), SIGTERM, SIGINT, SIGUSR2};
  Result<> outcome_;
};

// The last daemon's, if the watchdog is armed, and otherwise a new one.
Result<std::unique_ptr<NotebookFile>> open_notes(FeederClient& feeder, NodeConfig& node) {
  Result<FileDescriptor> kept = feeder.resume();
  if (kept && !*kept) return NotebookFile::create();
  node.succeeds = true;
  return std::move(kept).and_then(NotebookFile::open).map_error([](const std::string& why) {
    return "cannot take over from the last daemon: " + why;
  });
}

Result<> serve(EventLoop& loop, const Options& options, char** argv) {
  for (const std::string& risk : stay_resident()) loop.log(LogLevel::kWarning, risk);
  NodeConfig node{.host_name = options.host_name()};
  node.host_id = options.host_id;
  const auto disks = DiskList::open(loop, options.disks);
  if (!disks) return failure("{}", disks.error());
  const auto watchdog = FeederClient::connect(loop, options.watchdog_socket);
  if (!watchdog) return failure("refusing to run without a watchdog: {}", watchdog.error());
  if (Result<> locked = lock_socket(options.socket); !locked) return locked;
  EventFile events;
  if (!options.events.empty()) {
    if (Result<> opened = events.open(options.events); !opened) return opened;
  }
  const auto notes = open_notes(**watchdog, node);
  if (!notes) return failure("{}", notes.error());
  (*watchdog)->set_notebook((*notes)->fd());
  Notebook notebook(**notes, std::string((*notes)->log()));
  node.notebook = &notebook;
  if (Result<> fits = Node::check_succession(notebook, options.disks.size()); !fits) return fits;

  auto acceptor = Successor::listen(loop, options.socket);
  if (!acceptor) return failure("{}", acceptor.error());
  const Result<> given =
      options.socket_group ? give_to_group(options.socket, *options.socket_group) : Result<>();
  for (const Result<>& setting : {given, check_host_name(node.host_name)}) {
    // A daemon that takes over has leases to keep, so it carries on.
    if (!setting && !node.succeeds) return setting;
    if (!setting) loop.log(LogLevel::kError, setting.error());
  }
  Successor successor(loop, argv);
  Daemon daemon(loop, *disks, **watchdog, node, events, std::move(*acceptor),
                {successor, {options.socket, options.watchdog_socket}, **notes});
  if (options.state_dir) daemon.explain_resets(*options.state_dir, **watchdog);
  return daemon.run();
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  using namespace tenure;
  Options options;
  CLI::App app("Holds this host's ID and leases, and serves its clients.", "tenured");
  describe(app, options);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  // Dying of either would reset the host.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);

  EventLoop loop("tenured", log_levels().at(options.log_level));
  if (options.vetting) {
    const Heritage own{options.socket, options.watchdog_socket};
    const bool fit =
        Successor::answer_vetting(loop, *options.vetting, own, options.host_name(), options.disks);
    return fit ? 0 : 1;
  }
  hold_back_signals(true);
  const Result<> served = serve(loop, options, argv);
  if (!served) loop.log(LogLevel::kError, served.error());
  return served ? 0 : 1;
}
