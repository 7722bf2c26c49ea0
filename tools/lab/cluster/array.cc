#include "lab/cluster/array.h"

#include <fmt/ostream.h>
#include <sys/socket.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "lab/cluster/stand_in_disk.h"
#include "lab/cluster/stock_server.h"

namespace tenure::lab {

Array::Array(Bench& bench, DiskSite site, std::vector<std::string> options)
    : bench_(bench),
      site_(std::move(site)),
      server_(bench.storage == Storage::kStandIn
                  ? stand_in_disk(bench, site_, faults_, std::move(options))
                  : stock_server(bench, site_, faults_)) {}

Array::~Array() {
  for (const char* extension : {"img", "snapshot", "sock"}) unlink(site_.file(extension).c_str());
}

nlohmann::ordered_json Array::describe() const {
  return {{"disk", site_.number},
          {"up", up()},
          {"address", address()},
          {"control", server_->control_socket()},
          {"pid", process_ ? process_->pid() : 0}};
}

// Binds the port and never listens. The disk can bind it too, but while the disk is down no other
// lab and no outgoing connection is given that port.
Array::Endpoint Array::keep_port(const Endpoint& wanted) {
  const int fd = socket(wanted.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  auto& keeper =
      port_keepers_.emplace_back(bench_.io, wanted.protocol(), or_throw(fd, "make a socket"));
  keeper.set_option(asio::socket_base::reuse_address(wanted.port() != 0));
  const std::string aim = fmt::format("serve a disk at {}", fmt::streamed(wanted));
  or_throw(bind(fd, wanted.data(), wanted.size()), aim);
  keeper.set_option(asio::socket_base::reuse_address(true));
  return keeper.local_endpoint();
}

void Array::start(uint64_t bytes, judge::DiskState contents, Done serving) {
  if (port_keepers_.empty()) {
    site_.endpoint = keep_port(site_.endpoint);
    site_.image_port = keep_port({site_.endpoint.address(), 0}).port();
  }
  state_ = State::kStarting;
  once_serving_.push_back(std::move(serving));
  process_ = server_->start(
      bytes, contents, [this] { on_serving(); }, [this](int code) { on_exit(code); });
}

void Array::on_serving() {
  if (state_ != State::kStarting) return;
  state_ = State::kServing;
  for (const Done& done : std::exchange(once_serving_, {})) done();
}

void Array::crash(Done gone) { kill(SIGKILL, std::move(gone)); }

void Array::kill(int signal, Done gone) {
  if (!up() || !process_) return gone();
  once_gone_ = std::move(gone);
  process_->signal(signal);
}

void Array::on_exit(int code) {
  if (!once_gone_) throw exit_error(fmt::format("disk {}", site_.number), code, site_.file("log"));
  state_ = State::kDown;
  std::exchange(once_gone_, nullptr)();
}

void Array::snapshot(Done done) {
  std::filesystem::remove(site_.file("snapshot"));
  has_snapshot_ = true;
  if (up()) return send(disk::Snapshot{site_.file("snapshot")}, std::move(done));
  bench_.launcher.start(
      {.arguments = {"/bin/cp", "--sparse=auto", site_.file("img"), site_.file("snapshot")},
       .log = site_.file("log")},
      [this, done](int code) {
        if (code != 0) throw exit_error("cp", code, site_.file("log"));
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
  const Result<> sent = server_->obey(command, done);
  if (sent) return;
  if (!once_gone_) throw std::runtime_error(sent.error());
  done();
}

}  // namespace tenure::lab
