// Usage: tenure-lab-start ORDERS SECONDS
// tenure-ha's start command for the guests of tenure-lab-guests. It takes that long.

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>

int main(int argc, char** argv) {
  const char* const lease = std::getenv("TENURE_LEASE");
  const char* const generation = std::getenv("TENURE_RESCUE");
  std::array<char, 32> version{};
  if (argc != 3 || lease == nullptr || generation == nullptr ||
      std::fgets(version.data(), version.size(), stdin) == nullptr)
    return EXIT_FAILURE;
  const int orders = open(argv[1], O_WRONLY | O_CLOEXEC);
  if (dprintf(orders, "start %s %s %s", lease, generation, version.data()) < 0) return EXIT_FAILURE;
  sleep(std::strtoul(argv[2], nullptr, 10));
}
