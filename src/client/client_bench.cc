// Times what the library, the wire and the socket add to an acquire, against a server that grants
// every lease at once.

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <thread>

#include "tenure/client.h"
#include "wire/codec.h"

namespace tenure {
namespace {

void grant_everything(int listener) {
  const int client = accept(listener, nullptr, nullptr);
  wire::Decoder<wire::Request> input;
  std::array<char, 32 << 10> bytes;
  for (ssize_t count = 0; (count = read(client, bytes.data(), bytes.size())) > 0;) {
    input.feed({bytes.data(), static_cast<size_t>(count)});
    while (const auto request = input.next().value()) {
      const auto* acquire = std::get_if<wire::Acquire>(&*request);
      if (acquire == nullptr) continue;
      wire::Decisions reply{acquire->id, 30'000'000};
      for (uint32_t i = 0; i < acquire->leases.size(); ++i) reply.decisions.push_back({i, 1});
      std::string output;
      wire::encode(std::move(reply), output);
      send(client, output.data(), output.size(), 0);
    }
  }
}

void time_calls(Client& client, size_t count) {
  std::vector<LeaseRequest> leases(count);
  for (size_t i = 0; i < count; ++i) leases[i] = {fmt::format("vm-{}", i), {{0}}};
  std::vector<double> ms(501);
  for (double& elapsed : ms) {
    auto copy = leases;
    const auto start = std::chrono::steady_clock::now();
    client.acquire_each(std::move(copy)).back().generation.value();
    elapsed = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count() * 1e3;
  }
  std::ranges::sort(ms);
  fmt::print("{:>5} leases: p50 {:.3f} ms, p99 {:.3f} ms\n", count, ms[250], ms[495]);
}

}  // namespace
}  // namespace tenure

int main() {
  const std::string path =
      std::filesystem::temp_directory_path() / fmt::format("tenure-bench-{}", getpid());
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  if (listener < 0 || bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener, 1) != 0) {
    perror(path.c_str());
    return 1;
  }
  const std::jthread server(tenure::grant_everything, listener);
  tenure::Client client = tenure::Client::connect(path).value();
  unlink(path.c_str());
  for (const size_t count : {1, 8, 150, 1000, 4000}) tenure::time_calls(client, count);
}
