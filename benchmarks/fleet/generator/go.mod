module splitrank/generator

go 1.24
