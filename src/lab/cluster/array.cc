#include "lab/cluster/array.h"

#include <fmt/ostream.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "disk/export_name.h"
#include "lab/os/channel.h"
#include "platform/unix_socket.h"

namespace tenure::lab {

Array::Array(Bench& bench, judge::DiskNumber number, Endpoint endpoint,
             std::vector<std::string> options, bool sync)
    : bench_(bench),
      number_(number),
      options_(std::move(options)),
      sync_(sync),
      endpoint_(std::move(endpoint)) {}

Array::~Array() {
  for (const char* extension : {"img", "snapshot", "sock"}) unlink(file(extension).c_str());
}

std::string Array::file(std::string_view extension) const {
  return fmt::format("disk{}.{}", number_, extension);
}

std::string Array::address(std::string_view export_name) const {
  if (stock_) return stock_->address(endpoint_.port());
  return fmt::format("nbd://{}/{}", fmt::streamed(endpoint_), export_name);
}

std::string Array::image_address(judge::HostNumber host) const {
  return stock_ ? stock_->image_address(endpoint_.port()) : address(disk::image_export(host));
}

nlohmann::ordered_json Array::describe() const {
  return {{"disk", number_},
          {"up", up()},
          {"address", address()},
          {"control", stock_ ? "" : socket_path_for_others(file("sock"))},
          {"pid", process_ ? process_->pid() : 0}};
}

// Binds the port and never listens. The disk can bind it too, but while the disk is down no other
// lab and no outgoing connection is given that port.
void Array::keep_port() {
  const int fd = socket(endpoint_.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  port_keeper_.assign(endpoint_.protocol(), or_throw(fd, "make a socket"));
  port_keeper_.set_option(asio::socket_base::reuse_address(endpoint_.port() != 0));
  or_throw(bind(fd, endpoint_.data(), endpoint_.size()),
           fmt::format("serve a disk at {}", fmt::streamed(endpoint_)));
  port_keeper_.set_option(asio::socket_base::reuse_address(true));
  endpoint_ = port_keeper_.local_endpoint();
}

void Array::start(uint64_t bytes, judge::DiskState contents, Done serving) {
  if (!port_keeper_.is_open()) keep_port();
  state_ = State::kStarting;
  once_serving_.push_back(std::move(serving));
  if (bench_.storage != Storage::kStandIn) return start_stock(bytes, contents);

  Command command{.arguments = {"tenure-disk", file("img"), fmt::format("--size={}", bytes),
                                "--listen=" + endpoint_.address().to_string(),
                                fmt::format("--port={}", endpoint_.port()),
                                "--control=" + file("sock"), fmt::format("--disk={}", number_),
                                "--records=" + (bench_.record_folder / file("jsonl")).string()},
                  .log = file("log")};
  auto& arguments = command.arguments;
  arguments.insert(arguments.end(), options_.begin(), options_.end());
  if (!sync_) arguments.emplace_back("--no-sync");
  for (const auto& [id, fault] : faults_) arguments.push_back("--fault=" + format_command(fault));
  if (contents == judge::DiskState::kEmpty) std::filesystem::remove(file("img"));
  if (contents == judge::DiskState::kSnapshot) arguments.push_back("--restore=" + file("snapshot"));

  auto [ours, theirs] = make_pipe();
  command.channel = std::move(theirs);
  std::make_shared<Channel>(bench_.io, std::move(ours))
      ->listen([this](std::string_view) { on_serving(); }, [] {});
  process_ = bench_.launcher.start(std::move(command), [this](int code) { on_exit(code); });
}

void Array::start_stock(uint64_t bytes, judge::DiskState contents) {
  if (!stock_) stock_.emplace(bench_, number_, file("img"), bytes, sync_);
  if (contents == judge::DiskState::kEmpty) stock_->erase();
  if (is_loop(bench_.storage)) return on_serving();
  process_ =
      bench_.launcher.start({.arguments = stock_->server(endpoint_.port()), .log = file("log")},
                            [this](int code) { on_exit(code); });
  await_stock_server();
}

void Array::await_stock_server() {
  if (state_ != State::kStarting) return;
  asio::error_code refused;
  asio::ip::tcp::socket(bench_.io).connect(endpoint_, refused);
  if (refused || process_->pid() == 0) {
    return run_at(bench_.io, now() + 10ms, [this] { await_stock_server(); });
  }
  stall_stock_server();
  on_serving();
}

// A stall is the only fault that it can have. It is in force once every thread has stopped.
void Array::stall_stock_server() {
  if (!process_ || process_->pid() == 0) return;
  process_->signal(faults_.empty() ? SIGCONT : SIGSTOP);
  siginfo_t stopped{};
  if (!faults_.empty()) waitid(P_PID, process_->pid(), &stopped, WSTOPPED | WEXITED | WNOWAIT);
}

void Array::on_serving() {
  if (state_ != State::kStarting) return;
  state_ = State::kServing;
  for (const Done& done : std::exchange(once_serving_, {})) done();
}

void Array::kill(int signal, Done gone) {
  if (!up() || !process_) return gone();
  once_gone_ = std::move(gone);
  process_->signal(stock_ ? SIGKILL : signal);
}

void Array::on_exit(int code) {
  if (!once_gone_) throw exit_error(fmt::format("disk {}", number_), code, file("log"));
  state_ = State::kDown;
  std::exchange(once_gone_, nullptr)();
}

void Array::snapshot(Done done) {
  std::filesystem::remove(file("snapshot"));
  has_snapshot_ = true;
  if (up()) return send(disk::Snapshot{file("snapshot")}, std::move(done));
  bench_.launcher.start({.arguments = {"/bin/cp", "--sparse=auto", file("img"), file("snapshot")},
                         .log = file("log")},
                        [this, done](int code) {
                          if (code != 0) throw exit_error("cp", code, file("log"));
                          done();
                        });
}

void Array::corrupt(uint64_t sector, Done done) { send(disk::Corrupt{sector}, std::move(done)); }

void Array::impose(const std::string& id, const disk::Command& fault, Done in_force) {
  faults_.emplace_back(id, fault);
  send(fault, std::move(in_force));
}

void Array::lift(const std::string& id, Done lifted) {
  std::erase_if(faults_, [&](const auto& fault) { return fault.first == id; });
  send(disk::Lift{id}, std::move(lifted));
}

void Array::abort_connections(judge::HostNumber host, Done done) {
  next_abort_.hosts.push_back(host);
  once_aborted_.push_back(std::move(done));
  if (!aborting_) send_aborts();
}

void Array::send_aborts() {
  aborting_ = !once_aborted_.empty();
  if (!aborting_) return;
  const disk::Abort abort = std::exchange(next_abort_, {});
  const Done finish = [this, waiting = std::exchange(once_aborted_, {})] {
    for (const Done& done : waiting) done();
    send_aborts();
  };
  // A disk that is not serving has no connections, and a restore must not hold up a reset.
  state_ == State::kServing ? send(abort, finish) : finish();
}

// A disk that dies before it answers has no use for the command.
void Array::send(const disk::Command& command, Done done) {
  if (state_ == State::kDown) return done();
  if (state_ == State::kStarting) {
    return once_serving_.push_back([=, this] { send(command, done); });
  }
  if (stock_) {
    stall_stock_server();
    return done();
  }
  auto socket = connect_unix(bench_.io, file("sock"));
  if (!socket) {
    if (once_gone_) return done();
    throw std::runtime_error(socket.error());
  }
  const auto control = std::make_shared<Channel>(bench_.io, FileDescriptor(socket->release()));
  control->send(format_command(command));
  control->listen(
      [this, control = control.get()](std::string_view line) {
        const auto reply = nlohmann::json::parse(line);
        if (!reply.at("ok")) {
          throw std::runtime_error(fmt::format("disk {}: {}", number_, reply.value("error", "")));
        }
        control->hang_up();
      },
      std::move(done));
}

}  // namespace tenure::lab
