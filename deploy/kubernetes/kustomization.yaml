resources: [coordinators.yaml, workers.yaml]
images: [{ name: shunter, newName: registry.example/shunter, newTag: latest }]
