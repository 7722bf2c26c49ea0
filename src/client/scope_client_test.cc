// For tests/test_scopes.py: leaves a lease's scope while a child waits for a line of input, or
// in a way that says nothing of its writes.

#include <pthread.h>
#include <unistd.h>

#include <cstdio>
#include <stdexcept>
#include <string_view>
#include <thread>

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
  } else if (std::string_view(words[1]) != "throw") {
    std::puts("held");
    std::fflush(stdout);
    std::getchar();
    std::thread([&, how = std::string_view(words[1])] {
      tenure::Guard guard(client, "vm", generation);
      if (how == "finish") guard.writes_have_ended();
      if (how == "cancel") pthread_cancel(pthread_self());
      pthread_testcancel();
    }).join();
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
