#pragma once

// What a network disk is called. Its *address* is its protocol and name, as in "rbd://pool/vm". A
// server can have many names, so it is no part of the address unless the disk has no name, as in
// "nbd://server:10809/".

#include <optional>
#include <string>
#include <string_view>

#include "images/storage.h"

namespace tenure {

// `server` may be the path of a socket.
std::string network_address(std::string_view protocol, std::string_view name,
                            std::string_view server = "", std::string_view port = "");
// As QEMU reads "nbd://server:10809/vm". Unset if that shows no disk.
std::optional<std::string> address_in_url(std::string_view url);

Storage storage_at_address(const std::string& address);
// For what a user typed, which may be an address or a URL. If it can be read as either, it stands
// for both. It has no identity if it can be read as neither, or if it may be only a server's name.
Storage storage_at_address_or_url(const std::string& text);

}  // namespace tenure
