#include "lab/cluster/host.h"

#include <fcntl.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "disk/nbd/export_name.h"
#include "lab/cluster/host_folder.h"
#include "lab/os/process_tree.h"
#include "platform/clock.h"

namespace tenure::lab {
namespace {

using judge::Why;

// Real arrays and watchdogs do not share their processors with the hosts.
constexpr int kHostNiceness = 10;

std::vector<std::string> clock_environment(double rate) {
  if (rate == 1) return {};
  const std::chrono::nanoseconds origin = host_now().time_since_epoch();
  // LD_PRELOAD cannot name a path with a space in it, but the search path can.
  return {"LD_PRELOAD=libtenure-lab-clock.so",
          "LD_LIBRARY_PATH=" + (program_folder().parent_path() / "lib/tenure").string(),
          fmt::format("TENURE_LAB_CLOCK={} {}", rate, origin.count())};
}

FileDescriptor copy_of(const FileDescriptor& pipe) {
  return FileDescriptor(or_throw(fcntl(pipe.get(), F_DUPFD_CLOEXEC, 0), "copy a pipe"));
}

pid_t pid_of(const std::shared_ptr<Process>& process) { return process ? process->pid() : 0; }

}  // namespace

Host::Host(Bench& bench, Arrays& arrays, const Options& options)
    : bench_(bench),
      arrays_(arrays),
      options_(options),
      clock_environment_(clock_environment(options.clock_rate)) {
  auto [ours, theirs] = socket_pair();
  orders_ = std::make_shared<Channel>(bench.io, std::move(ours));
  orders_->listen([this](std::string_view line) { options_.on_order(decode_order(line)); }, [] {});
  client_input_ = std::move(theirs);
}

std::filesystem::path Host::file(std::string_view name) const {
  return host_folder(options_.number) / name;
}

std::vector<std::string> Host::environment() const {
  std::vector<std::string> environment = clock_environment_;
  environment.push_back("TENURE_SOCKET=" + socket_path_for_others(file("tenured.sock")));
  if (!options_.keeps_reserve_threads) environment.emplace_back("TENURE_NO_RESERVE_THREADS=1");
  return environment;
}

nlohmann::ordered_json Host::describe() const {
  using Json = nlohmann::ordered_json;
  const auto& feeders = processes_[kFeeder];
  return {{"host", options_.number},
          {"up", phase_ != Phase::kDown},
          {"boot", options_.boot},
          {"name", name_},
          {"host_id", joined() ? Json(*host_id_) : Json()},
          {"votes", joined() && votes_},
          {"socket", socket_path_for_others(file("tenured.sock"))},
          {"watchdog_socket", socket_path_for_others(file("watchdog.sock"))},
          {"pids",
           {{"daemon", pid_of(daemon_)},
            {"watchdog", feeders.empty() ? 0 : pid_of(feeders.front())},
            {"client", pid_of(client_)}}}};
}

void Host::start(Host* previous) {
  previous_ = previous;
  if (previous == nullptr || previous->phase_ == Phase::kDown) return power_on();
  previous->once_down_.emplace_back([this] { power_on(); });
}

// A reload runs the path by which the daemon was started, so an upgrade changes where that leads.
std::string Host::installed(const std::string& program) const {
  if (bench_.first_programs.empty()) return program;
  if (!is_symlink(file("bin"))) create_directory_symlink(bench_.first_programs, file("bin"));
  return absolute(file("bin") / program);
}

void Host::upgrade(Launcher::OnExit on_exit) {
  create_directory_symlink(program_folder(), file("bin.new"));
  rename(file("bin.new"), file("bin"));
  run_tool({"restart"}, std::move(on_exit));
}

void Host::power_on() {
  powered_ = true;
  if (phase_ == Phase::kDying) return advance();
  name_ = prepare_local_disk(options_.number, options_.state, options_.clone_of);
  if (options_.state == judge::HostState::kEmpty) remove(file("tenured.sock.disks"));
  const auto reset = [this] {
    if (!has_power()) return;
    bench_.say("host {} is reset by its watchdog", options_.number);
    power_off(Why::kReset, [] {});
  };
  auto device =
      StandInServer::start(bench_.io, file("device"), {.clock_rate = options_.clock_rate}, reset);
  if (!device) throw std::runtime_error(device.error());
  device_ = std::move(*device);

  auto [ours, theirs] = make_pipe();
  daemon_output_ = copy_of(theirs);
  ++unfinished_;
  std::make_shared<Channel>(bench_.io, std::move(ours))
      ->listen([this](std::string_view line) { on_output(line); },
               [this] {
                 --unfinished_;
                 advance();
               });
  launch(kFeeder,
         {.arguments = {installed("tenure-watchdog"), "--socket", file("watchdog.sock"),
                        "--stand-in", file("device")},
          .channel = std::move(theirs)},
         [this](int code) { on_feeder_exit(code); });
  start_client();
}

void Host::start_client() {
  const judge::HostNumber host = options_.number;
  Command command{
      .arguments = {"tenure-lab-client", fmt::format("--host={}", host),
                    fmt::format("--boot={}", options_.boot), "--socket", file("tenured.sock"),
                    fmt::format("--records={}/host{}.{}.jsonl", bench_.record_folder.string(), host,
                                boot())},
      .channel = std::move(client_input_)};
  for (const Array& array : arrays_.each()) {
    command.arguments.push_back(array.image_address(host));
  }
  client_ = launch(kClients, std::move(command), [this](int code) { on_client_exit(code); });
}

void Host::start_daemon() {
  if (phase_ > Phase::kStopping || !feeder_ready_ || daemon_kills_ > 0) return;
  if (daemon_ && daemon_->running()) return;
  daemon_killed_ = false;
  Command command{
      .arguments = {installed("tenured"), "--socket", file("tenured.sock"), "--watchdog",
                    file("watchdog.sock"), "--name", name_, "--events=/dev/stdout"},
      .channel = copy_of(daemon_output_)};
  auto& arguments = command.arguments;
  if (options_.host_id) arguments.push_back(fmt::format("--host-id={}", *options_.host_id));
  if (bench_.keeps_state) arguments.push_back("--state-dir=" + file("state").string());
  if (options_.log_renewals) arguments.emplace_back("--log-level=debug");
  for (const Array& array : arrays_.each()) {
    arguments.push_back(array.address(disk::lock_export(options_.number)));
  }
  daemon_ = launch(kDaemon, std::move(command), [this](int code) { on_daemon_exit(code); });
}

void Host::run_tool(std::vector<std::string> arguments, Launcher::OnExit on_exit) {
  arguments.insert(arguments.begin(), "tenure");
  launch(kClients, {.arguments = std::move(arguments)}, std::move(on_exit));
}

std::shared_ptr<Process> Host::launch(Part part, Command command, Launcher::OnExit on_exit) {
  command.environment = environment();
  command.log = file(std::filesystem::path(command.arguments[0]).filename().string() + ".log");
  command.niceness = kHostNiceness;
  ++unfinished_;
  auto process = bench_.launcher.start(std::move(command), [this, on_exit](int code) {
    --unfinished_;
    on_exit(code);
    advance();
  });
  if (freezes_[part] > 0) process->signal(SIGSTOP);
  processes_[part].push_back(process);
  return process;
}

// The feeder prints one line, and then the daemon prints its events.
void Host::on_output(std::string_view line) {
  if (line == "ready") {
    feeder_ready_ = true;
    return start_daemon();
  }
  const auto event = nlohmann::json::parse(line);
  const std::string kind = event.at("ev");
  if (kind == "listening" && orders_) orders_->send(encode({.kind = Order::Kind::kConnect}));
  if (kind == "expired") bench_.say("host {} has expired, and stops its holders", options_.number);
  if (kind == "voting") votes_ = true;
  if (kind == "resumed") {
    host_id_ = event.at("host_id").get<uint32_t>();
    bench_.records.write(
        judge::ResumedRecord{from_seconds(event.at("t")), options_.number, boot()});
  }
  if (kind == "joined") {
    host_id_ = event.at("host_id").get<uint32_t>();
    bench_.records.write(
        judge::JoinedRecord{from_seconds(event.at("t")), options_.number, boot(), *host_id_});
  }
}

// Once the run is under way, the product must cope with its own crashes.
void Host::report_exit(const std::string& program, int code) {
  if (phase_ >= Phase::kLeaving) return;
  const std::string who = fmt::format("{} on host {}", program, options_.number);
  if (!bench_.time_zero) throw exit_error(who, code, file(program + ".log"));
  bench_.say("{}", exit_error(who, code, file(program + ".log")).what());
}

void Host::on_feeder_exit(int code) { report_exit("tenure-watchdog", code); }

void Host::on_daemon_exit(int code) {
  daemon_killed_ ? start_daemon() : report_exit("tenured", code);
  // Somebody ran `tenure leave`. Its ID is free, so the history must not show it as running.
  if (code == 0 && up()) stop_client();
}

void Host::on_client_exit(int code) {
  orders_.reset();
  clients_released_ = code == 0;
  // The daemon kills holders at expiry. After any other end, the history would be incomplete.
  if (code == 0 || code == 128 + SIGKILL || code == 128 + SIGTERM) return;
  throw exit_error(fmt::format("the lab's client on host {}", options_.number), code,
                   file("tenure-lab-client.log"));
}

void Host::send(const Order& order, std::string_view line) {
  if (orders_) return orders_->send(line);
  using enum Order::Kind;
  if (order.kind == kRelease || order.kind == kOffer || order.kind == kCloseOffer) return;
  auto result = result_of(order, options_.number, boot(), judge::Outcome::kUnavailable);
  result.reason = "the host's clients were killed";
  bench_.records.refuse(result, order.leases);
}

Done Host::add_guest(pid_t keeper, std::shared_ptr<Channel> line) {
  const auto guest = guests_.insert(guests_.end(), {keeper, std::move(line)});
  if (freezes_[kClients] > 0) signal_descendants(keeper, SIGSTOP);
  return [this, guest] {
    guests_.erase(guest);
    advance();
  };
}

void Host::signal(Part part, int number) {
  for (const auto& process : processes_[part]) process->signal(number);
  if (part != kClients) return;
  for (const Guest& guest : guests_) signal_descendants(guest.keeper, number);
}

void Host::add_freezes(judge::Frozen what, int count) {
  if (phase_ >= Phase::kDying) return;
  for (const Part part : {kFeeder, kDaemon, kClients}) {
    if (what == judge::Frozen::kDaemon && part != kDaemon) continue;
    if (what == judge::Frozen::kClients && part != kClients) continue;
    freezes_[part] += count;
    signal(part, freezes_[part] > 0 ? SIGSTOP : SIGCONT);
  }
}

void Host::kill_daemon() {
  ++daemon_kills_;
  daemon_killed_ = true;
  signal(kDaemon, SIGKILL);
}

void Host::restart_daemon() {
  --daemon_kills_;
  start_daemon();
}

void Host::power_off(std::optional<Why> why, Done down) {
  if (phase_ == Phase::kDown) return down();
  once_down_.push_back(std::move(down));
  if (phase_ == Phase::kDying) return;
  if (phase_ != Phase::kLeaving) why_ = why;
  phase_ = Phase::kDying;
  // All stop before any dies, or the daemon could see a holder's death and release its leases.
  for (const int number : {SIGSTOP, SIGKILL}) {
    for (const Part part : {kDaemon, kFeeder, kClients}) signal(part, number);
  }
  for (const Guest& guest : guests_) guest.line->hang_up();
  orders_.reset();
  client_input_.reset();
  daemon_output_.reset();
  if (!powered_) return previous_->power_off(why, [] {});
  advance();
}

void Host::kill_after_renewal(Done down) {
  once_down_.push_back(std::move(down));
  if (std::exchange(doomed_, true)) return;
  std::error_code no_log_yet;
  const auto size = file_size(file("tenured.log"), no_log_yet);
  watch_for_renewal(no_log_yet ? 0 : static_cast<std::streamoff>(size));
}

void Host::watch_for_renewal(std::streamoff offset) {
  static const std::regex renewal("renewal [0-9]+ acknowledged");
  if (phase_ >= Phase::kDying) return;
  std::ifstream log(file("tenured.log"));
  log.seekg(offset);
  for (std::string line; std::getline(log, line) && !log.eof(); offset += std::ssize(line) + 1) {
    if (!powered_ || !line.ends_with("acknowledged") || !std::regex_search(line, renewal)) continue;
    bench_.say("host {} has renewed, and loses power", options_.number);
    return power_off(Why::kKilled, [] {});
  }
  run_at(bench_.io, now() + 5ms, [this, offset] { watch_for_renewal(offset); });
}

void Host::stop_client() {
  phase_ = Phase::kStopping;
  if (orders_) orders_->send(encode({.kind = Order::Kind::kStop}));
}

void Host::stop() {
  stop_client();
  for (const Guest& guest : guests_) kill(guest.keeper, SIGTERM);
}

// The daemon refuses until it has released what the guests left behind.
void Host::ask_daemon_to_leave() {
  if (phase_ != Phase::kLeaving) return;
  signal(kDaemon, SIGTERM);
  run_at(bench_.io, now() + 500ms, [this] { ask_daemon_to_leave(); });
}

void Host::record_down(Why why) {
  bench_.records.write(judge::DownRecord{now(), options_.number, boot(), why});
}

// Takes the steps of a shutdown or a power loss that waited for something to end.
void Host::advance() {
  if (phase_ == Phase::kStopping && clients_released_ && guests_.empty()) {
    phase_ = Phase::kLeaving;
    record_down(Why::kStopped);
    ask_daemon_to_leave();
  }
  if (phase_ == Phase::kLeaving && !(daemon_ && daemon_->running())) {
    return power_off(std::nullopt, [] {});
  }
  if (phase_ == Phase::kDying && powered_ && unfinished_ == 0 && guests_.empty()) {
    ++unfinished_;
    // A dead process's kernel would still deliver its socket buffers.
    arrays_.abort_connections(options_.number, [this] {
      phase_ = Phase::kDown;
      if (why_) record_down(*why_);
      device_.reset();
      for (const Done& done : std::exchange(once_down_, {})) done();
    });
  }
}

}  // namespace tenure::lab
