#pragma once

// What the hub and its parts tell each other: a JSON object a line, whose "is" gives its kind. They
// are facts and records. No message names a program or a file.
//
//   from a part                          from the hub
//   hello {workload, share, run}         welcome {run, life, port} or refused {why}
//   clock {t}                            ping {zero}, the part's own time at time 0, once it is set
//   serving {address}, for a disk        disks {addresses}, first to the part that has host 0
//   formatted, joined, for hosts
//   handover {host, order}               handover {order}, to the part that has that host
//   records {life, text}, then done      received
//   failed {why}                         failed {why}

#include <asio/ip/tcp.hpp>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "lab/machines/share.h"
#include "lab/os/channel.h"

namespace tenure::lab {

using Message = nlohmann::json;
using Endpoint = asio::ip::tcp::endpoint;

void send(Channel& channel, const char* kind, Message fields = Message::object());

// Takes "HOST:PORT" or "[IPV6]:PORT". Throws if it cannot.
Endpoint resolve(const std::string& address);
std::string to_string(const Endpoint& endpoint);

// Tells whether two machines have the same workload file, and the same version of the lab.
std::string fingerprint_of(const std::filesystem::path& workload_file);

Message to_message(const Share& share);
Share share_in(const Message& message);

// Of a connected socket.
FileDescriptor without_delay(asio::ip::tcp::socket socket);

}  // namespace tenure::lab
