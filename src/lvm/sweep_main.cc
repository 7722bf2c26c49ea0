// Frees the locks that a stopped lvmlockd has left, and prints the devices that keep the rest.

#include <fmt/core.h>

#include "lvm/groups.h"
#include "tenure/async_client.h"

int main(int count, char** /*words*/) {
  if (count > 1) {
    fmt::print(stderr,
               "Usage: tenure-lvm-sweep\nFrees the locks that a stopped lvmlockd has left, and "
               "prints the devices that keep the rest.\n");
    return 2;
  }
  int status = 0;
  const auto complain = [&](const tenure::Error& error) {
    fmt::print(stderr, "tenure-lvm-sweep: {}\n", error.message);
    status = 1;
  };
  const auto print = [](const std::vector<std::string>& devices) {
    for (const std::string& device : devices) fmt::print("{}\n", device);
  };
  tenure::lvm::Groups groups(tenure::default_socket_path());
  groups.take_charge().or_else(complain);
  for (tenure::lvm::Group* group : groups.all()) group->sweep().map(print).or_else(complain);
  return status;
}
