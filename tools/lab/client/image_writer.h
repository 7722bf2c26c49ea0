#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <string>

#include "disk/medium/image_sector.h"

namespace tenure::lab {

// `ended` runs later, once the write has landed or never can.
using ImageWriter = std::function<void(const disk::ImageSector&, std::function<void()> ended)>;

// `address` is a stand-in's image export, or ADDRESS#BYTE for the image area of a stock disk.
ImageWriter open_images(asio::io_context& io, const std::string& address);

}  // namespace tenure::lab
