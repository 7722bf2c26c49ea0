// Times calls through the C++ or the C interface, or a bare socket, for scripts/bench-interfaces.
// Usage: client_bench c++|c|socket LEASES ROUNDS. Prints a line for each call: its name, the time
// that it took, and the time that this thread spent on the processor, in seconds.

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "bench/stopwatch.h"
#include "platform/file_descriptor.h"
#include "tenure/client.h"
#include "tenure/tenure.h"
#include "wire/codec.h"

namespace tenure {
namespace {

using Names = std::vector<std::string>;
using Generations = std::vector<uint64_t>;

void require(bool condition, const char* what) {
  if (!condition) throw std::runtime_error(what);
}

template <typename T>
T value_of(Expected<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

class Cxx {
 public:
  explicit Cxx(Names names) : names_(std::move(names)) {
    for (const std::string& name : names_) requests_.push_back({name, {{0}}});
  }

  Generations acquire_all() {
    return value_of(timed("acquire_all", [&] { return client_.acquire_all(requests_); }));
  }
  Generations acquire_each() {
    return timed("acquire_each", [&] { return client_.acquire_each(requests_); }).generations;
  }
  void release() {
    value_of(timed("release", [&] { return client_.release(names_); }));
  }

 private:
  Names names_;
  std::vector<LeaseRequest> requests_;
  Client client_ = value_of(Client::connect());
};

class C {
 public:
  explicit C(const Names& names) {
    for (const std::string& name : names) {
      names_.push_back(name.c_str());
      requests_.push_back({.name = name.c_str(), .image_disks = TENURE_DISK(0)});
    }
    check(tenure_connect(nullptr, &client_, nullptr));
  }
  C(const C&) = delete;
  ~C() { tenure_close(client_); }

  Generations acquire_all() { return acquire("acquire_all", tenure_acquire_all); }
  Generations acquire_each() { return acquire("acquire_each", tenure_acquire_each); }
  void release() {
    check(timed("release", [&] {
      return tenure_release(client_, names_.data(), names_.size(), 0, nullptr, nullptr);
    }));
  }

 private:
  static void check(int code) { require(code == TENURE_OK, tenure_code_name(code)); }

  Generations acquire(std::string_view name, decltype(tenure_acquire_all) call) {
    Generations generations(requests_.size());
    check(timed(name, [&] {
      return call(client_, requests_.data(), requests_.size(), TENURE_NO_WAIT, nullptr,
                  generations.data(), nullptr);
    }));
    return generations;
  }

  std::vector<const char*> names_;
  std::vector<tenure_request> requests_;
  tenure_client* client_ = nullptr;
};

// What any client must pay: it times only one send and one receive, of bytes that are ready.
class BareSocket {
 public:
  explicit BareSocket(Names names) : names_(std::move(names)) {
    sockaddr_un address{.sun_family = AF_UNIX};
    default_socket_path().copy(address.sun_path, sizeof address.sun_path - 1);
    require(socket_ &&
                connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0,
            "cannot reach tenured");
    wire::encode(wire::Hello{wire::kVersion}, output_);
  }

  Generations acquire_all() { return acquire("acquire_all", true); }
  Generations acquire_each() { return acquire("acquire_each", false); }
  void release() {
    exchange("release", wire::Release{++last_id_, names_, true});
    require(!std::get<wire::Done>(next_reply()).error, "a release failed");
  }

 private:
  Generations acquire(std::string_view name, bool together) {
    std::vector<LeaseRequest> leases;
    leases.reserve(names_.size());
    for (const std::string& lease : names_) leases.push_back({lease, {{0}}});
    exchange(name, wire::Acquire{.id = ++last_id_,
                                 .together = together,
                                 .packed = std::make_shared<wire::Packed>(leases)});
    Generations generations(names_.size());
    for (size_t decided = 0; decided < names_.size();) {
      const auto reply = std::get<wire::Decisions>(next_reply());
      for (const auto& decision : reply.decisions)
        generations.at(decision.index) = decision.generation;
      decided += reply.decisions.size();
    }
    return generations;
  }

  void exchange(std::string_view name, const wire::Request& request) {
    wire::encode(request, output_);
    feed(timed(name, [&] {
      return write(socket_.get(), output_.data(), output_.size()) == std::ssize(output_) ? receive()
                                                                                         : -1;
    }));
    output_.clear();
  }

  wire::Reply next_reply() {
    for (;;) {
      if (auto reply = input_.next().value()) return std::move(*reply);
      feed(receive());
    }
  }

  ssize_t receive() { return read(socket_.get(), bytes_.data(), bytes_.size()); }
  void feed(ssize_t count) {
    require(count > 0, "the connection broke");
    input_.feed({bytes_.data(), static_cast<size_t>(count)});
  }

  Names names_;
  FileDescriptor socket_{socket(AF_UNIX, SOCK_STREAM, 0)};
  wire::Id last_id_ = 0;
  std::string output_;
  std::array<char, 32 << 10> bytes_{};
  wire::Decoder<wire::Reply> input_;
};

// Another connection reads each answer back from the disks.
template <typename Interface>
void measure(const Names& names, size_t rounds) {
  Interface interface(names);
  Client witness = value_of(Client::connect());
  const auto on_disks = [&] {
    Generations generations;
    for (const Status::Lease& lease : value_of(witness.who_holds(names)))
      generations.push_back(lease.holder ? lease.holder->generation : 0);
    return generations;
  };
  Generations last(names.size());
  for (size_t round = 0; round < 2 * rounds; ++round) {
    const Generations granted = round % 2 == 0 ? interface.acquire_all() : interface.acquire_each();
    require(std::ranges::equal(granted, last, std::greater()), "a generation did not rise");
    require(on_disks() == granted, "the disks show other grants");
    interface.release();
    require(on_disks() == Generations(names.size()), "a released lease is still held");
    last = granted;
  }
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) try {
  using namespace tenure;
  require(argc == 4, "usage: client_bench c++|c|socket LEASES ROUNDS");
  Names names(std::stoul(argv[2]));
  for (size_t i = 0; i < names.size(); ++i)
    names[i] = fmt::format("{:08x}-0000-4000-8000-000000000000", i);
  const std::string_view interface = argv[1];
  const size_t rounds = std::stoul(argv[3]);
  if (interface == "c") {
    measure<C>(names, rounds);
  } else if (interface == "socket") {
    measure<BareSocket>(names, rounds);
  } else {
    measure<Cxx>(names, rounds);
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "client_bench: {}\n", error.what());
  return 1;
}
