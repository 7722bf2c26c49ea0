#include "libvirt/releases.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

#include "libvirt/libvirtd.h"

namespace tenure::libvirt {
namespace {

// Those of Debian 12 and 13. Add one here and in preload/calls.h, and only once
// scripts/test-libvirt has passed on it.
constexpr std::array<std::string_view, 2> kTested{"9.0.0", "11.3.0"};

// The file on disk may be newer than the one that runs. Release 11.3.0 is libvirt.so.0.11003.0.
std::optional<std::string> release_in(pid_t process) {
  constexpr std::string_view kLibrary = "/libvirt.so.0.";
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(maps, line);) {
    const size_t at = line.find(kLibrary);
    if (at == std::string::npos) continue;
    std::istringstream numbers(line.substr(at + kLibrary.size()));
    unsigned series = 0;
    unsigned micro = 0;
    (numbers >> series).ignore() >> micro;
    return fmt::format("{}.{}.{}", series / 1000, series % 1000, micro);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> untested_release(pid_t process) {
  const std::optional<std::string> release = release_in(process);
  const bool is_refused =
      release && std::ranges::count(kTested, *release) == 0 && Libvirtd().settings().locking;
  return is_refused ? release : std::nullopt;
}

std::string refusal_of(const std::string& release) {
  return fmt::format(
      "Tenure has not been tested with libvirt {}, so no guest starts or arrives, and no image is "
      "changed. Guests that run stay protected. It supports libvirt {}",
      release, fmt::join(kTested, " and "));
}

Result<> check_release(pid_t process) {
  const std::optional<std::string> release = untested_release(process);
  return release ? failure("{}. {}", refusal_of(*release), kHowToGetTested) : Result<>();
}

}  // namespace tenure::libvirt
