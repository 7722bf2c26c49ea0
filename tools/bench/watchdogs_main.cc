// Serves a stand-in watchdog device at each path that it is given. It prints "ready", and then the
// path of each device that fires.

#include <iostream>
#include <span>

#include "platform/event_loop.h"
#include "watchdog/devices/stand_in_server.h"

int main(int argc, char** argv) {
  using namespace tenure;
  EventLoop loop("peers_watchdogs");
  std::vector<std::unique_ptr<StandInServer>> devices;
  for (const char* path : std::span(argv + 1, argv + argc)) {
    auto device = StandInServer::start(loop.io(), path, {}, [path] {
      std::cout << path << '\n' << std::flush;
    });
    if (!device) {
      loop.log(LogLevel::kError, device.error());
      return 1;
    }
    devices.push_back(std::move(*device));
  }
  std::cout << "ready\n" << std::flush;
  loop.run();
}
