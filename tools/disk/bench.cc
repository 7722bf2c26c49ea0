// A closed-loop load tool for NBD servers: each connection keeps one request in flight.
#include <fmt/core.h>
#include <libnbd.h>
#include <sys/epoll.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <stdexcept>
#include <vector>

#include "disk/clock.h"
#include "disk/fatal.h"
#include "disk/pipeline/dice.h"

namespace tenure::disk {
namespace {

struct Plan {
  std::string uri;
  size_t connections = 1;
  uint64_t bytes = 512;
  bool write = false;
  double seconds = 3;
};

int64_t checked(int64_t result) {
  if (result < 0) throw std::runtime_error(nbd_get_error());
  return result;
}

class Bench {
 public:
  explicit Bench(const Plan& plan) : plan_(plan), clients_(plan.connections), data_(plan.bytes, 1) {
    for (Client& client : clients_) {
      checked(nbd_set_pread_initialize(client.nbd, false));
      checked(nbd_connect_uri(client.nbd, plan.uri.c_str()));
      epoll_event event{EPOLLIN, {.ptr = &client}};
      ::epoll_ctl(epoll_, EPOLL_CTL_ADD, nbd_aio_get_fd(client.nbd), &event);
    }
  }

  void run() {
    const Instant end = Clock::now() + span_of_seconds(plan_.seconds);
    for (Client& client : clients_) send(client);
    std::array<epoll_event, 64> events;
    while (Clock::now() < end) {
      const int ready = ::epoll_wait(epoll_, events.data(), events.size(), 10);
      for (int i = 0; i < ready; ++i) receive(*static_cast<Client*>(events[i].data.ptr));
    }
  }

  void report() {
    if (waits_.empty()) throw std::runtime_error("no request was answered");
    std::ranges::sort(waits_);
    const double rate = waits_.size() / plan_.seconds;
    fmt::print("{:.0f} IOPS, {:.1f} MiB/s, p50 {} us, p99 {} us\n", rate,
               rate * plan_.bytes / (1 << 20), waits_[waits_.size() / 2] / 1us,
               waits_[waits_.size() * 99 / 100] / 1us);
  }

 private:
  struct Client {
    nbd_handle* nbd = nbd_create();
    int64_t cookie = 0;
    Instant sent;
  };

  void send(Client& client) {
    const uint64_t places = std::max<uint64_t>(checked(nbd_get_size(client.nbd)) / plan_.bytes, 1);
    const uint64_t offset = dice_.up_to(places - 1) * plan_.bytes;
    client.sent = Clock::now();
    client.cookie =
        checked(plan_.write ? nbd_aio_pwrite(client.nbd, data_.data(), plan_.bytes, offset, {}, 0)
                            : nbd_aio_pread(client.nbd, data_.data(), plan_.bytes, offset, {}, 0));
    while ((nbd_aio_get_direction(client.nbd) & LIBNBD_AIO_DIRECTION_WRITE) != 0) {
      checked(nbd_poll(client.nbd, -1));
    }
  }

  void receive(Client& client) {
    checked(nbd_aio_notify_read(client.nbd));
    if (checked(nbd_aio_command_completed(client.nbd, client.cookie)) == 0) return;
    waits_.push_back(Clock::now() - client.sent);
    send(client);
  }

  Plan plan_;
  std::vector<Client> clients_;
  std::vector<uint8_t> data_;
  int epoll_ = ::epoll_create1(0);
  Dice dice_{std::random_device()()};
  std::vector<Span> waits_;
};

}  // namespace
}  // namespace tenure::disk

int main(int argc, char** argv) {
  tenure::disk::Plan plan;
  CLI::App app("Measures an NBD server with requests at random places.", "tenure-disk-bench");
  app.option_defaults()->always_capture_default();
  app.add_option("URI", plan.uri, "Such as nbd://127.0.0.1:10809")->required();
  app.add_option("--connections", plan.connections, "Each has one request in flight");
  app.add_option("--bytes", plan.bytes, "The size of a request")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->check(CLI::Range(512, 32 << 20));
  app.add_flag("--write", plan.write, "Overwrite the disk, instead of reading it");
  app.add_option("--seconds", plan.seconds, "How long to run")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  tenure::disk::run_or_exit([&] {
    tenure::disk::Bench bench(plan);
    bench.run();
    bench.report();
  });
}
