import { type Tile, TilePicture } from "@splitrank/react-native";
import { Button, Modal, Text, View } from "react-native";

/** It stands for the shop's own screen. It covers the feed, and the session continues. */
export function ProductPage({ tile, onClose }: { tile: Tile; onClose: () => void }) {
  return (
    <Modal onRequestClose={onClose}>
      <View style={{ flex: 1, justifyContent: "center", gap: 16, padding: 24 }}>
        <TilePicture tile={tile} style={{ height: 360 }} />
        <Text style={{ fontSize: 22 }}>{tile.title}</Text>
        <Button title="Back" onPress={onClose} />
      </View>
    </Modal>
  );
}
