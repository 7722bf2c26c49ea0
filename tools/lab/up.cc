#include "lab/up.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "judge/commands.h"
#include "lab/session.h"
#include "platform/listener.h"

namespace tenure::lab {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kLongestSeconds = 30 * 86'400;

Json parse_object(std::string_view text) {
  Json object = Json::parse(text, nullptr, false);
  if (!object.is_object()) throw std::runtime_error(fmt::format("not a JSON object: {}", text));
  return object;
}

// Reads lines as a workload file would be read, but they have no line numbers.
Result<judge::Workload> parse_lines(const std::string& text) {
  return judge::parse_workload(text).map_error(
      [](const std::string& error) { return error.substr(error.find(": ") + 2); });
}

// The events that were asked for, numbered as the lines of a workload.
struct Script {
  std::string header;
  std::deque<judge::Event> events;
};

// Serves `tenure-lab do`, `status`, `history` and `exec`.
class Console final : public Driver {
 public:
  Console(Bench& bench, Cluster& cluster, Script& script)
      : bench_(bench), cluster_(cluster), script_(script) {}

  void begin(Done) override {
    auto acceptor = listen_unix(bench_.io, kControlSocket);
    if (!acceptor) throw std::runtime_error(acceptor.error());
    listener_.emplace(bench_.io, std::move(*acceptor),
                      [this](UnixSocket socket) { serve(std::move(socket)); });
    show_addresses();
  }

  void end() override {
    ended_ = true;
    unlink(kControlSocket);
  }

 private:
  struct Caller {
    std::shared_ptr<Channel> line;
    pid_t pid = 0;
    Done on_leaving = [] {};

    void reply(const Json& answer) const {
      line->send(answer.dump(-1, ' ', false, Json::error_handler_t::replace));
    }
  };

  void show_addresses() const {
    const Json cluster = cluster_.describe();
    for (const Json& disk : cluster["disks"]) {
      fmt::print("disk {}  {}\n", disk["disk"].dump(), disk.value("address", ""));
    }
    for (const Json& host : cluster["hosts"]) {
      fmt::print("host {}  {}\n", host["host"].dump(), host.value("socket", "down"));
    }
    fmt::print("ready: press Ctrl-C to end\n");
    std::fflush(stdout);
  }

  void serve(UnixSocket socket) {
    const ucred peer = peer_of(socket.native_handle()).value();
    const auto caller = std::make_shared<Caller>(
        Caller{std::make_shared<Channel>(bench_.io, FileDescriptor(socket.release())), peer.pid});
    caller->line->listen(
        [this, caller](std::string_view line) {
          const auto taken = answer(*caller, Json::parse(line, nullptr, false));
          if (!taken) caller->reply({{"error", taken.error()}});
        },
        [caller] { caller->on_leaving(); });
  }

  Result<> answer(Caller& caller, const Json& request) {
    if (ended_) return failure("the lab is ending");
    if (request.contains("event")) return inject(caller, request["event"]);
    if (request.contains("attach")) return attach(caller, request["attach"]);
    if (!request.contains("status")) return failure("not a request that the lab knows");
    Json status{{"pid", getpid()},
                {"time_zero", to_seconds(*bench_.time_zero)},
                {"t", to_seconds(now() - *bench_.time_zero)}};
    status.update(cluster_.describe());
    caller.reply(status);
    return {};
  }

  Result<> inject(const Caller& caller, Json fields) {
    if (!fields.is_object()) return failure("an event is a JSON object");
    if (fields.contains("at")) return failure("leave \"at\" out: the event happens now");
    const Duration due = now();
    fields["at"] = to_seconds(due - *bench_.time_zero);
    auto parsed = parse_lines(script_.header + "\n" + fields.dump());
    if (!parsed) return tl::make_unexpected(parsed.error());
    if (auto playable = check_playable(parsed->events[0], bench_.storage); !playable)
      return playable;
    judge::Event& event = script_.events.emplace_back(std::move(parsed->events[0]));
    event.line = script_.events.size() + 1;
    cluster_.apply(event, due, [caller, &event] {
      caller.reply({{"line", event.line}, {"at", to_seconds(event.at)}});
    });
    return {};
  }

  Result<> attach(Caller& caller, const Json& number) {
    Host* host = number.is_number_unsigned() ? cluster_.host(number) : nullptr;
    if (host == nullptr) return failure("host {} is not up", number.dump());
    caller.on_leaving();
    caller.on_leaving = host->add_guest(caller.pid, caller.line);
    caller.reply({{"environment", host->environment()}});
    return {};
  }

  Bench& bench_;
  Cluster& cluster_;
  Script& script_;
  std::optional<Listener> listener_;
  bool ended_ = false;
};

}  // namespace

int keep_cluster_up(const UpOptions& options) {
  Json header{{"hosts", 3}, {"disks", 3}, {"seed", 1}, {"duration", kLongestSeconds}};
  header.update(parse_object(options.cluster));
  Script script{.header = header.dump()};
  auto workload = parse_lines(script.header);
  if (!workload) throw std::runtime_error(workload.error());

  const std::filesystem::path folder = absolute(options.out);
  const Duration began = now();
  run_session(workload->cluster, {.out = folder,
                                  .storage = options.storage,
                                  .options = {.sync = options.sync, .watch_all = true},
                                  .ends_at_ctrl_c = true,
                                  .make_driver = [&](Bench& bench, Cluster& cluster) {
                                    return std::make_unique<Console>(bench, cluster, script);
                                  }});

  workload->cluster.duration = now() - began;
  workload->events.assign(script.events.begin(), script.events.end());
  std::ofstream replayable(folder / kClusterFolder / "workload.jsonl");
  judge::write_workload(*workload, replayable);
  return judge::judge_run(*workload, folder);
}

}  // namespace tenure::lab
