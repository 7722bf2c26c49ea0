// For tests/test_scopes.py: leaves a lease's scope while a child waits for a line of input.

#include <unistd.h>

#include <cstdio>
#include <stdexcept>
#include <string_view>

#include "base/on_exit.h"
#include "tenure/guard.h"

namespace {

void start_child() {
  if (fork() == 0) _exit(std::getchar());
}

}  // namespace

int main(int /*count*/, char** words) {
  tenure::Client client = tenure::Client::connect().value();
  const uint64_t generation = client.acquire({"vm"}).value();
  if (std::string_view(words[1]) == "guard") {
    const tenure::Guard guard(client, "vm", generation);
    start_child();
  } else {
    try {
      const tenure::OnExit own_guard([&] { static_cast<void>(client.release({"vm"})); });
      start_child();
      throw std::runtime_error("cut short");
    } catch (const std::runtime_error& error) {
      std::fprintf(stderr, "%s\n", error.what());
    }
  }
  std::puts("left");
  std::fflush(stdout);
  pause();
}
