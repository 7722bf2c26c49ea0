// Times the calls of a guest's life, for scripts/bench-interfaces.
// Usage: sanlock_bench LEASES ROUNDS. Its output is like client_bench's.

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <stdexcept>
#include <thread>

#include "bench/stopwatch.h"
#include "libvirt/resource.h"
#include "libvirt/state.h"
#include "tenure/client.h"

namespace tenure::libvirt {
namespace {

// Each has two drain checks: at its pause, and at its end.
constexpr size_t kMostLives = 11;

template <typename T>
using Malloced = std::unique_ptr<T, decltype(&free)>;

template <typename Call>
void call(std::string_view name, Call call) {
  if (const int result = timed(name, call); result < 0)
    throw std::runtime_error(sanlock_strerror(result));
}

// This process plays both libvirtd and QEMU.
class Guest {
 public:
  explicit Guest(int count) : count_(count) {
    for (int i = 0; i < count; ++i) {
      void* memory = calloc(1, sizeof(sanlk_resource) + sizeof(sanlk_disk));
      auto& resource = owned_.emplace_back(static_cast<sanlk_resource*>(memory), &free);
      names_.push_back(fmt::format("guests/{:08x}-0000-4000-8000-000000000000", i));
      set_lease_name(*resource, names_.back());
      resource->num_disks = 1;
      std::string_view("/tenure/image-disk-0").copy(resource->disks[0].path, SANLK_PATH_LEN - 1);
      resources_.push_back(resource.get());
    }
  }

  void start() { acquire("acquire"); }

  void pause_and_resume() {
    int count = 0;
    char* text = nullptr;
    call("inquire", [&] {
      const int probed = sanlock_inquire(-1, getpid(), 0, &count, nullptr);
      return probed < 0 ? probed : sanlock_inquire(-1, getpid(), 0, &count, &text);
    });
    const Malloced<char> state(text, &free);
    release("release(pause)");
    await_offers();
    expect_on_disks(parse_state(text).value(), true);

    sanlk_resource** parsed = nullptr;
    call("state_to_args", [&] { return sanlock_state_to_args(text, &count, &parsed); });
    std::for_each_n(parsed, count, free);
    free(static_cast<void*>(parsed));
    acquire("acquire(resume)");
  }

  void unplug() {
    release("release(unplug)");
    expect_on_disks({}, false);
  }

 private:
  void acquire(std::string_view name) {
    call(name,
         [&] { return sanlock_acquire(-1, getpid(), 0, count_, resources_.data(), nullptr); });
  }
  void release(std::string_view name) {
    call(name, [&] { return sanlock_release(-1, getpid(), 0, count_, resources_.data()); });
  }

  void await_offers() {
    for (int looks = 0; looks < 600; ++looks) {
      if (std::ranges::all_of(witness_.status(names_).value().leases, &Status::Lease::offered))
        return;
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }

  void expect_on_disks(const State& expected, bool offered) {
    State found;
    const Status status = witness_.status(names_).value();
    for (const Status::Lease& lease : status.leases) {
      if (lease.holder)
        found.emplace_back(lease.name, lease.offered == offered ? lease.holder->generation : 0);
    }
    if (found != expected || (offered && found.size() != names_.size()))
      throw std::runtime_error("the disks show other leases");
  }

  int count_;
  std::vector<std::string> names_;
  std::vector<Malloced<sanlk_resource>> owned_;
  std::vector<sanlk_resource*> resources_;
  Client witness_ = Client::connect().value();
};

}  // namespace
}  // namespace tenure::libvirt

int main(int argc, char** argv) try {
  if (argc != 3) throw std::runtime_error("usage: sanlock_bench LEASES ROUNDS");
  tenure::libvirt::Guest guest(std::stoi(argv[1]));
  const size_t lives = std::min(std::stoul(argv[2]), tenure::libvirt::kMostLives);
  for (size_t life = 0; life < lives; ++life) {
    guest.start();
    guest.pause_and_resume();
    guest.unplug();
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "sanlock_bench: {}\n", error.what());
  return 1;
}
