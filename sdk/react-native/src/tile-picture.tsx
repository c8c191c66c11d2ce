import type { Tile } from "@splitrank/device";
import { Image, type ImageProps } from "expo-image";
import { useEffect, useState } from "react";
import { useRuntime } from "./provider";

/** The tile's photo if the device holds it, and otherwise its preview. It only ever displays data URLs, which cause no request. */
export function TilePicture({
  tile,
  ...imageProps
}: { tile: Tile } & Omit<ImageProps, "source" | "cachePolicy">) {
  const { image, canShowImage, preview } = tile;
  const photos = useRuntime()?.photos;
  const [photo, setPhoto] = useState<{ image: string; dataUrl?: string }>();
  useEffect(() => {
    let isCurrent = true;
    if (canShowImage)
      photos?.readDataUrl(image).then(
        (dataUrl) => isCurrent && setPhoto({ image, dataUrl }),
        () => {}, // The preview remains.
      );
    return () => void (isCurrent = false);
  }, [photos, image, canShowImage]);
  const uri = (photo?.image === image && photo.dataUrl) || preview;
  // A disk cache would keep a record of the displayed tiles beyond a reset.
  return <Image contentFit="contain" {...imageProps} source={uri ? { uri } : null} cachePolicy="none" />;
}
